"""A keyed push of a directory returns the earlier push of a plain file with the same bytes, instead of a
conflict.

Steps: POST a tar archive as the file `data` with an idempotency key. Repeat that with `directory=true` (the
control changes the name).
Expected: 409, or a transfer that is a directory.
"""

import io
import json
import tarfile

from harness import require_condition, run_scenario, send_http_request


def check_conflict(fleet, has_trigger):
    def post_push(query):
        headers = {
            "Authorization": "Bearer " + (fleet.directory / "keys/sat-01/api_token").read_text().strip()
        }
        status, _, body = send_http_request(
            fleet.get_api_port("sat-01"),
            "POST",
            f"/v1/pushes?stream=s&idempotency_key=k&{query}",
            buffer.getvalue(),
            headers,
        )
        return status, json.loads(body)

    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.GNU_FORMAT) as archive:
        member = tarfile.TarInfo("model.bin")
        member.size = 5
        archive.addfile(member, io.BytesIO(b"model"))
    fleet.start_fleet()
    status, first_transfer = post_push("name=data")
    require_condition(status == 200, f"the first push has status={status}: {first_transfer}")
    status, transfer = post_push("name=data&directory=true" if has_trigger else "name=other")
    if status != 200:
        return None
    fleet.require_state(transfer["id"], "visible")
    if fleet.find_stored_file("sat-01/s/*/data").is_dir():
        return None
    return f"the push of a directory has status=200 and the first transfer's id: {transfer['id'] == first_transfer['id']}; the archive has a plain file"


run_scenario(check_conflict)
