"""Records the files that appear in the archive and in the inboxes of one host, and their digests."""

import http.client
import tarfile
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from fleet_api import Fleet, create_host_parser
from fleet_history import RECOVERED_LOCATION
from fleet_records import Recorder
from fleet_stores import DirectoryStore, S3Store, Store
from fleet_streams import PRUNED_STREAMS, parse_stream

SCAN_INTERVAL_SECONDS = 0.05
HASH_THREAD_COUNT = 8


class Watcher:
    def __init__(self, location: str, store: Store, recorder: Recorder, hashed_nodes: list[str]) -> None:
        self.location = location
        self.hashed_prefixes = tuple(f"{node}/" for node in hashed_nodes)
        self.store = store
        self.recorder = recorder
        self.known_keys: set[str] = set()

    def record_digest(self, key: str) -> None:
        try:
            digest = self.store.hash_object(key)
        except (OSError, http.client.HTTPException, tarfile.TarError) as error:
            digest = repr(error)
        if parse_stream(key) in PRUNED_STREAMS and key not in self.store.list_keys():
            return  # It was deleted during the read. check_durability() judges that.
        self.recorder.write_record("digest", location=self.location, key=key, digest=digest)

    def record_digests(self, keys: Iterable[str]) -> None:
        """Starts with the highest sequence numbers, which a power loss is most likely to have damaged."""
        keys = (key for key in keys if key.startswith(self.hashed_prefixes))
        with ThreadPoolExecutor(HASH_THREAD_COUNT) as executor:
            list(executor.map(self.record_digest, sorted(keys, reverse=True)))

    def list_new_keys(self) -> set[str]:
        """A listing is not atomic, so a second one supplies the predecessors that the first one missed."""
        new_keys = self.store.list_keys() - self.known_keys
        if new_keys:
            last_keys = {key.rsplit("/", 2)[0]: key for key in sorted(new_keys)}
            second_keys = self.store.list_keys() - self.known_keys
            new_keys |= {key for key in second_keys if key < last_keys.get(key.rsplit("/", 2)[0], "")}
        self.known_keys |= new_keys
        return new_keys

    def record_listing(self, is_complete: bool) -> None:
        start_time = time.time()
        keys = sorted(self.list_new_keys())
        if keys or is_complete:
            self.recorder.write_record(
                "listing", location=self.location, start_time=start_time, is_complete=is_complete, keys=keys
            )
            threading.Thread(target=self.record_digests, args=(keys,)).start()


def open_archive(fleet: Fleet, directory_name: str) -> Store:
    if "endpoint" in fleet.archive:
        return S3Store(fleet.archive["store"], fleet.archive["endpoint"], directory_name)
    return DirectoryStore(fleet.directory / fleet.archive["store"] / directory_name)


def main() -> None:
    parser = create_host_parser(__doc__)
    parser.add_argument("--archive", action="store_true", help="also watch the archive's store")
    parser.add_argument("--split", action="store_true", help="hash only the files of this host's nodes")
    parser.add_argument("--once", action="store_true", help="list and hash everything, then exit")
    options = parser.parse_args()
    fleet = Fleet(options.cluster, options.obt)
    recorder = Recorder(options.output / f"watcher-{options.host}.jsonl")
    stores = {}
    if options.archive:
        stores["archive"] = open_archive(fleet, "objects")
        stores[RECOVERED_LOCATION] = open_archive(fleet, "recovered")
    for node in fleet.select_nodes("orbital", options.host):
        stores[node] = DirectoryStore(fleet.get_data_directory(node) / "inbox", f"{node}/")
    hashed_nodes = fleet.select_nodes("orbital", options.host if options.split else None)
    watchers = [Watcher(location, store, recorder, hashed_nodes) for location, store in stores.items()]
    for watcher in watchers:
        watcher.record_listing(is_complete=True)
    while watchers and not options.once:
        time.sleep(SCAN_INTERVAL_SECONDS)
        for watcher in watchers:
            watcher.record_listing(is_complete=False)
    while threading.active_count() > 1:
        time.sleep(SCAN_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
