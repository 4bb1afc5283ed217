"""Roles. Each credential service is a mock on loopback, which issues a session of the test's MinIO server."""

import datetime
import json
import os
import re
import urllib.parse

import pytest
from archive_cluster import ArchiveCluster
from lab_support import wait_until
from s3_support import FaultyProxy
from test_s3_policies import send_signed_request

ROLE_ARN = "arn:aws:iam::000000000000:role/archive"
ROLE_PATH = "/latest/meta-data/iam/security-credentials/"


class RoleSetup:
    """`service` mocks STS, a container's endpoint and IMDSv2. `store` records who signs each S3 request."""

    def __init__(self, minio, directory, monkeypatch, service, store):
        self.cluster = ArchiveCluster(directory, minio)
        text = self.cluster.cluster_file.read_text()
        self.cluster.cluster_file.write_text(text.replace(f':{minio.port}"', f':{store.server_port}"'))
        session = send_signed_request(minio, "POST", "", "Action=AssumeRole&Version=2011-06-15", "sts")
        self.session = {
            name: session.findtext(f".//{{*}}{name}")
            for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")
        }
        self.directory, self.monkeypatch = directory, monkeypatch
        self.url = f"http://127.0.0.1:{service.server_port}"
        self.keys = (
            f"aws_access_key_id = obt-test\naws_secret_access_key = {os.environ['MINIO_ROOT_PASSWORD']}\n"
        )
        self.token_path = directory / "token"
        self.token_path.write_text("first+token\n")
        self.lifetime_s = 3600
        self.errors = []  # The next responses of `service`.
        self.calls = []
        self.store_signers = set()
        service.intercept_request = self.answer_request
        store.intercept_request = lambda request, body: self.store_signers.add(self.get_signer(request))
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.delenv(name)
        self.set_variables(AWS_ENDPOINT_URL_STS=self.url, AWS_CONFIG_FILE=directory / "config")

    @staticmethod
    def get_signer(request):
        match = re.search("Credential=([^/]+)/", request.headers.get("authorization", ""))
        return match and match[1]

    def set_variables(self, **variables):
        for name, value in variables.items():
            self.monkeypatch.setenv(name, str(value))

    def set_environment_keys(self):
        self.set_variables(
            AWS_ACCESS_KEY_ID="obt-test", AWS_SECRET_ACCESS_KEY=os.environ["MINIO_ROOT_PASSWORD"]
        )

    def write_config(self, text):
        (self.directory / "config").write_text(text)

    def answer_request(self, request, body):
        parameters = dict(urllib.parse.parse_qsl(body.decode()))
        self.calls.append(
            {
                **parameters,
                "signer": self.get_signer(request),
                "authorization": request.headers["authorization"],
            }
        )
        if self.errors:
            status, code = self.errors.pop(0)
            return request.create_response(
                status, f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>"
            )
        expiration = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=self.lifetime_s)
        fields = self.session | {"Expiration": expiration.isoformat()}
        if request.command == "POST":
            elements = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
            return request.create_response(
                200, f"<R><Result><Credentials>{elements}</Credentials></Result></R>"
            )
        if (request.command, request.path) == ("PUT", "/latest/api/token"):
            return request.create_response(200, "session-token")
        if (
            request.path.startswith("/latest/")
            and request.headers["x-aws-ec2-metadata-token"] != "session-token"
        ):
            return request.create_response(401, "")
        if request.path == ROLE_PATH:
            return request.create_response(200, "archive\n")
        fields["Token"] = fields.pop("SessionToken")
        is_known_path = request.path in ("/container", ROLE_PATH + "archive")
        return request.create_response(200 if is_known_path else 404, json.dumps(fields))

    def check_role_is_used(self):
        self.cluster.run_tool("archive", "format")
        assert self.store_signers == {self.session["AccessKeyId"]}

    def read_error(self):
        error = self.cluster.run_tool("archive", "format", expected_status=1).stderr
        assert self.store_signers == set()
        return error


@pytest.fixture
def roles(minio, tmp_path, monkeypatch):
    with FaultyProxy(minio.port, [None]) as service, FaultyProxy(minio.port, [None]) as store:
        setup = RoleSetup(minio, tmp_path, monkeypatch, service, store)
        yield setup
        setup.cluster.kill_nodes(*setup.cluster.processes)


@pytest.mark.parametrize("source", ["own keys", "itself", "other profile", "environment", "named profile"])
def test_profile_with_a_role_acts_as_that_role(roles, source):
    settings = {
        "own keys": roles.keys,
        "itself": f"source_profile = default\n{roles.keys}",
        "other profile": f"source_profile = base\n[profile base]\n{roles.keys}",
        "environment": "credential_source = Environment\n",
        "named profile": roles.keys,
    }[source]
    if source in ("environment", "named profile"):
        roles.set_environment_keys()
    if source == "named profile":
        roles.set_variables(AWS_PROFILE="default")
    roles.write_config(f"[default]\nrole_arn = {ROLE_ARN}\nexternal_id = a&b=c\n{settings}")
    roles.errors = [(400, "Throttling"), (500, "InternalFailure")]
    roles.check_role_is_used()
    expected_call = {"Action": "AssumeRole", "RoleArn": ROLE_ARN, "ExternalId": "a&b=c", "signer": "obt-test"}
    assert roles.calls[-1].items() >= expected_call.items()


def test_store_serves_sts_by_default_and_accepts_the_signature(roles):
    roles.monkeypatch.delenv("AWS_ENDPOINT_URL_STS")
    roles.write_config(f"[default]\nrole_arn = {ROLE_ARN}\n{roles.keys}")
    roles.cluster.run_tool("archive", "format")
    assert roles.calls == [] and len(roles.store_signers - {"obt-test"}) == 1


def test_role_that_cannot_be_assumed_does_not_leave_the_keys_in_use(roles):
    roles.write_config(f"[default]\nrole_arn = {ROLE_ARN}\n{roles.keys}")
    roles.errors = [(403, "AccessDenied")]
    error = roles.read_error()
    assert ROLE_ARN in error and "AccessDenied" in error


def test_unusable_settings_are_named_and_select_no_other_identity(roles):
    roles.set_variables(AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{roles.url}/container")
    role = f"role_arn = {ROLE_ARN}\n"
    for settings, expected_text in [
        (role, "has no keys"),
        (f"{role}source_profile = absent", "profile absent has no keys"),
        (f"{role}source_profile = b\n[profile b]\n{role}source_profile = default", "cycle"),
        (f"{role}mfa_serial = 1\n{roles.keys}", "MFA"),
        (f"{role}credential_source = Environment", "AWS_ACCESS_KEY_ID"),
        (f"{role}web_identity_token_file = {roles.directory}/absent", "absent"),
        ("credential_source = Ec2", "credential_source=Ec2"),
        ("sso_session = company", "SSO"),
    ]:
        roles.write_config(f"[default]\n{settings}\n")
        assert expected_text in roles.read_error()
    roles.write_config("")
    for name, expected_text in [
        ("AWS_PROFILE", "profile mistyped"),
        ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"),
        ("AWS_ROLE_ARN", "AWS_WEB_IDENTITY_TOKEN_FILE"),
    ]:
        roles.monkeypatch.setenv(name, "mistyped")
        assert expected_text in roles.read_error()
        roles.monkeypatch.delenv(name)
    assert roles.calls == []


@pytest.mark.parametrize("source", ["environment", "profile"])
def test_web_identity_is_renewed_with_the_rotated_token(roles, source):
    if source == "profile":
        roles.write_config(
            f"[default]\nrole_arn = {ROLE_ARN}\nweb_identity_token_file = {roles.token_path}\n"
        )
    else:
        roles.set_variables(AWS_ROLE_ARN=ROLE_ARN, AWS_WEB_IDENTITY_TOKEN_FILE=roles.token_path)
    roles.lifetime_s = 2
    roles.check_role_is_used()
    expected_call = {"Action": "AssumeRoleWithWebIdentity", "WebIdentityToken": "first+token", "signer": None}
    assert roles.calls[0].items() >= expected_call.items()
    roles.cluster.start_nodes("archive-1")
    roles.token_path.write_text("second")
    wait_until(lambda: roles.calls[-1]["WebIdentityToken"] == "second")


def test_container_credentials_are_the_source_of_a_role_or_used_directly(roles):
    roles.set_variables(
        AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{roles.url}/container",
        AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=roles.token_path,
    )
    roles.check_role_is_used()
    assert [call["authorization"] for call in roles.calls] == ["first+token"]
    roles.write_config(f"[default]\nrole_arn = {ROLE_ARN}\ncredential_source = EcsContainer\n")
    roles.check_role_is_used()
    assert roles.calls[-1]["signer"] == roles.session["AccessKeyId"]


def test_instance_credentials_are_used_unless_they_are_disabled(roles):
    roles.set_variables(AWS_EC2_METADATA_SERVICE_ENDPOINT=f"{roles.url}/")
    assert "AWS_EC2_METADATA_DISABLED" in roles.read_error() and roles.calls == []
    roles.set_variables(AWS_EC2_METADATA_DISABLED="false")
    roles.check_role_is_used()


def test_profile_of_the_cluster_file_precedes_the_environment(roles):
    roles.set_variables(AWS_ACCESS_KEY_ID="other-site", AWS_SECRET_ACCESS_KEY="other", AWS_PROFILE="other")
    text = roles.cluster.cluster_file.read_text()
    roles.cluster.cluster_file.write_text(text.replace("[archive]\n", '[archive]\nprofile = "site"\n'))
    assert "profile site" in roles.cluster.run_tool("archive", "format", expected_status=1).stderr
    roles.write_config(f"[profile site]\n{roles.keys}")
    roles.cluster.run_tool("archive", "format")
    assert roles.store_signers == {"obt-test"}
