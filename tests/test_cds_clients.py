"""An EHR that signs its CDS Hooks calls with joserfc."""

import base64
import functools
import json
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import requests
from federation import Federation, eventually
from joserfc import jwt
from joserfc.jwk import ECKey, Key, OctKey, RSAKey

SERVICE = "/cds-services/sepsis-risk"
CALL = {"hook": "patient-view", "context": {"patientId": "p1"}, "prefetch": {"observations": None}}
ISSUER, SHARED_ISSUER = "https://ehr.example", "https://cloud.example"
KEY = ECKey.generate_key("P-384", {"kid": "first"})
SHARED_KEY = RSAKey.generate_key(2048, {"kid": "shared"})
SECRET = OctKey.generate_key(384, {"kid": "secret"})
ALGORITHMS = {"EC": "ES384", "RSA": "RS384", "oct": "HS384"}


def publish(path: Path, *keys: Key) -> None:
    listed = [key.as_dict() if key is SECRET else key.as_dict(private=False) for key in keys]
    path.write_text(json.dumps({"keys": listed}))


@pytest.fixture
def ehr(tmp_path: Path) -> Iterator[str]:
    """The URL of a server for the folder `ehr`."""
    (tmp_path / "ehr").mkdir()
    publish(tmp_path / "ehr/jwks.json", KEY, SECRET)
    handler = functools.partial(SimpleHTTPRequestHandler, directory=tmp_path / "ehr")
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def net(federation: Callable[..., Federation], ehr: str) -> Federation:
    net = federation(1)
    publish(net.folder / "site-1/cloud.json", SHARED_KEY)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write(f'[[cds_clients]]\nissuer = "{ISSUER}"\nkeys = "{ehr}/jwks.json"\n')
        settings.write(f'[[cds_clients]]\nissuer = "{SHARED_ISSUER}"\nkeys = "cloud.json"\n')
        settings.write('tenant = "north"\nsite_url = "https://tamsin.example/"\n')
    return net.start()


def sign(net: Federation, key: Key = KEY, **changes: object) -> str:
    now = int(time.time())
    claims = {"iss": ISSUER, "aud": net.url("site-1") + SERVICE, "iat": now, "exp": now + 1800}
    header = {"alg": ALGORITHMS[key.key_type], "kid": key.kid}
    return jwt.encode(header, claims | {"jti": str(uuid.uuid4())} | changes, key, [header["alg"]])


def call(net: Federation, token: str, route: str = SERVICE) -> requests.Response:
    return net.call("site-1", route, json=CALL, headers={"Authorization": f"Bearer {token}"})


def verdict(net: Federation, token: str, route: str = SERVICE) -> str:
    """Either "admitted", or the reason for a 401."""
    (reply,) = eventually(lambda: (reply := call(net, token, route)).status_code != 503 and [reply])
    assert reply.status_code in (200, 401), reply.text
    return "admitted" if "cards" in reply.json() else reply.json()["detail"]


def test_a_signed_call_is_admitted_once_and_only_to_the_service(net: Federation) -> None:
    shared = {"iss": SHARED_ISSUER, "aud": ["https://other.example", "https://tamsin.example" + SERVICE]}
    for token in [sign(net), sign(net, SHARED_KEY, **shared, tenant="north")]:
        assert "a token of this site" in verdict(net, token, "/v1/predict")
        assert verdict(net, token) == "admitted"
        assert "has been used" in verdict(net, token)
    assert verdict(net, net.token("site-1")) == "admitted"

    now = int(time.time())
    (header, _, signature), (_, claims, _) = sign(net).split("."), sign(net).split(".")
    unsigned = base64.urlsafe_b64encode(b'{"alg":"none","kid":"first"}').decode().rstrip("=")
    for reason, token in [
        ("not signed", f"{header}.{claims}.{signature}"),
        ("not signed", f"{unsigned}.{claims}."),
        ("not signed", sign(net, ECKey.generate_key("P-384", {"kid": KEY.kid}))),
        ("not signed", sign(net, SHARED_KEY)),
        ("not signed", sign(net, SECRET)),
        ("[[cds_clients]]", sign(net, iss="https://stranger.example")),
        ("[[cds_clients]]", sign(net, SHARED_KEY, **shared, tenant="south")),
        ("[[cds_clients]]", sign(net, SHARED_KEY, **shared)),
        ("`aud` must be", sign(net, aud="https://other.example" + SERVICE)),
        ("expired", sign(net, exp=now - 120)),
        ("not valid yet", sign(net, iat=now + 1700)),
        ("not valid yet", sign(net, nbf=now + 1700)),
        ("within an hour", sign(net, exp=now + 86400)),
        ("`jti`", sign(net, jti=None)),
        ("`jti`", "not.a.jwt"),
    ]:
        assert reason in verdict(net, token)


def test_the_site_follows_an_ehrs_keys(net: Federation, tmp_path: Path) -> None:
    key_set, successor = tmp_path / "ehr/jwks.json", RSAKey.generate_key(2048, {"kid": "second"})
    assert verdict(net, sign(net)) == "admitted"
    publish(key_set, successor)
    assert verdict(net, sign(net, successor)) == "admitted"
    assert "not signed" in verdict(net, sign(net))

    key_set.unlink()
    assert call(net, sign(net)).status_code == 503
    eventually(lambda: "cannot read an EHR's public keys" in (net.folder / "site-1.log").read_text())
    assert verdict(net, sign(net, successor)) == "admitted"
