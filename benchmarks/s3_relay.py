"""A loopback TCP relay before an S3 server. It counts bytes, and slows each request down."""

import contextlib
import socket
import socketserver
import threading
import time

READ_BYTES = 1 << 20


class RelayHandler(socketserver.BaseRequestHandler):
    server: "S3Relay"
    is_request_start = True

    def handle(self) -> None:
        with socket.create_connection(("127.0.0.1", self.server.upstream_port)) as upstream:
            download = threading.Thread(
                target=self.relay_bytes, args=(upstream, self.request, "down"), daemon=True
            )
            download.start()
            self.relay_bytes(self.request, upstream, "up")
            download.join()

    def relay_bytes(self, source: socket.socket, destination: socket.socket, direction: str) -> None:
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        buffer = memoryview(bytearray(READ_BYTES))
        with contextlib.suppress(OSError):
            while byte_count := source.recv_into(buffer):
                if direction == "up" and self.is_request_start:
                    self.is_request_start = False
                    self.release_time = time.monotonic() + self.server.latency_seconds
                elif direction == "down" and bytes(buffer[:12]) != b"HTTP/1.1 100":
                    self.is_request_start = True
                self.release_time += byte_count / self.server.bytes_per_second
                time.sleep(
                    max(0, max(self.release_time, self.server.queue_bytes(byte_count)) - time.monotonic())
                )
                destination.sendall(buffer[:byte_count])
                with self.server.lock:
                    self.server.byte_counts[direction] += byte_count
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class S3Relay(socketserver.ThreadingTCPServer):
    """Each request takes latency_seconds, and has bytes_per_second. All share total_bytes_per_second."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(
        self,
        upstream_port: int,
        latency_seconds: float,
        bytes_per_second: float,
        total_bytes_per_second: float = float("inf"),
    ) -> None:
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.upstream_port = upstream_port
        self.latency_seconds = latency_seconds
        self.bytes_per_second = bytes_per_second
        self.total_bytes_per_second = total_bytes_per_second
        self.idle_time = 0.0
        self.lock = threading.Lock()
        self.byte_counts = {"up": 0, "down": 0}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def queue_bytes(self, byte_count: int) -> float:
        """Returns the time at which the shared link has carried them."""
        with self.lock:
            self.idle_time = max(self.idle_time, time.monotonic()) + byte_count / self.total_bytes_per_second
            return self.idle_time
