#!/usr/bin/env python3
"""Relays TCP between two loopback ports, with an added round trip time. Connecting is not delayed."""

import argparse
import asyncio
import contextlib

READ_BYTES = 1 << 20


async def relay_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(ConnectionError):
        while data := await reader.read(READ_BYTES):
            loop.call_later(delay_seconds, writer.write, data)
    loop.call_later(delay_seconds, writer.close)
    await asyncio.sleep(delay_seconds)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("listen_port", type=int)
    parser.add_argument("upstream_port", type=int)
    parser.add_argument("round_trip_ms", type=float)
    arguments = parser.parse_args()
    delay_seconds = arguments.round_trip_ms / 2000

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", arguments.upstream_port)
        await asyncio.gather(
            relay_bytes(reader, upstream_writer, delay_seconds),
            relay_bytes(upstream_reader, writer, delay_seconds),
        )

    server = await asyncio.start_server(relay_connection, "127.0.0.1", arguments.listen_port, backlog=1024)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
