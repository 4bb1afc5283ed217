"""The streams that the clients, the watcher and the checker must all know."""

PRUNED_STREAMS = ("pruned-weights", "large-weights", "sharded-weights")
# The push streams that each stream of restores pulls from. A push is restored at most once.
RESTORE_SOURCES = {"restores": ("weights",), "ordered-restores": PRUNED_STREAMS}


def format_transfer_name(stream: str, file_name: str) -> str:
    """Returns a name that is unique in a run, although a restore has the file name of its push."""
    return f"restore of {file_name}" if stream in RESTORE_SOURCES else file_name


def parse_stream(key: str) -> str:
    return key.partition("/")[2].partition("/")[0]


def parse_transfer_name(key: str) -> str:
    return format_transfer_name(parse_stream(key), key.rpartition("/")[2])
