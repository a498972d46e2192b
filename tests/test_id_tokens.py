"""ID tokens in every way of signing, with claims as real providers write them, and forged ones."""

import base64
import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse

import pytest
import requests
from federation import Federation
from identity_provider import FROM_CONSOLE, base64url
from joserfc import jwk, jwt

SECRET = "the client's secret, which is long enough for HS256"
KEYS = {
    "RS256": jwk.RSAKey.generate_key(2048),
    "ES256": jwk.ECKey.generate_key("P-256"),
    "ES512": jwk.ECKey.generate_key("P-521"),
    "HS256": jwk.OctKey.import_key(SECRET),
}


class Provider(ThreadingHTTPServer):
    """Hands out whatever `token` is, and publishes `key` twice. Its unused fields have odd forms."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Answer)
        self.issuer = f"http://127.0.0.1:{self.server_port}"
        self.token, self.key = "", KEYS["RS256"].as_dict(private=False)
        self.algorithms = [*KEYS, "none"]


class Answer(BaseHTTPRequestHandler):
    def answer(self, value: dict) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())

    def do_GET(self) -> None:
        issuer = self.server.issuer
        metadata = {
            "issuer": issuer,
            "authorization_endpoint": f"{issuer}/authorize",
            "token_endpoint": f"{issuer}/token",
            "jwks_uri": f"{issuer}/keys",
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": self.server.algorithms,
            "service_documentation": "",
            "claims_parameter_supported": "false",
        }
        self.answer({"keys": [self.server.key] * 2} if self.path == "/keys" else metadata)

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        unused = {"access_token": "unused", "token_type": "Bearer", "scope": ["openid"]}
        self.answer(unused | {"id_token": self.server.token})


@pytest.fixture
def provider() -> Iterator[Provider]:
    with Provider() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def net(federation: Callable[..., Federation], provider: Provider) -> Federation:
    net = federation(1)
    (net.folder / "site-1/oidc.secret").write_text(SECRET)
    with open(net.folder / "site-1/site.toml", "a") as file:
        file.write(f"""
            [oidc]
            issuer = "{provider.issuer}"
            client_id = "tamsin"
            client_secret = "oidc.secret"
            roles_claim = "groups"
            roles = {{ office = ["erase"] }}
        """)
    return net.start()


def sign_in(net: Federation, provider: Provider, make_token: Callable[[dict], str]) -> str:
    """Who is signed in by the token that is made of ordinary claims, or else why nobody is."""
    with requests.Session() as browser:
        browser.trust_env, browser.verify = False, str(net.folder / "ca.pem")
        site = net.url("site-1")
        begun = browser.get(f"{site}/console/sign-in", allow_redirects=False)
        query, now = dict(parse_qsl(urlparse(begun.headers["Location"]).query)), int(time.time())
        claims = {"iss": provider.issuer, "aud": "tamsin", "sub": "ann", "groups": ["office"]}
        provider.token = make_token(claims | {"iat": now, "exp": now + 3600, "nonce": query["nonce"]})
        ended = browser.get(f"{site}/console/callback?code=1&state={query['state']}", allow_redirects=False)
        refusal = ended.headers["Location"].partition("refused=")[2]
        return refusal or browser.get(f"{site}/v1/me", headers=FROM_CONSOLE).json()["name"]


def signed(algorithm: str, changes: dict, key: jwk.Key | None = None) -> Callable[[dict], str]:
    header, key = {"alg": algorithm}, key or KEYS[algorithm]
    return lambda claims: jwt.encode(header, claims | changes, key, algorithms=[algorithm])


def test_claims_that_the_site_does_not_use_may_have_any_form(net: Federation, provider: Provider) -> None:
    for changes, outcome in [
        ({"nbf": int(time.time())}, "oidc:ann"),
        ({"amr": "pwd"}, "oidc:ann"),
        ({"address": "1 High Street"}, "oidc:ann"),
        ({"sub": 40172}, "oidc:40172"),
        ({"groups": {"office": {"17": "hospital.example"}}}, "oidc:ann"),
        ({"groups": ["ward"]}, "no-role"),
        ({"groups": True}, "unconfirmed"),
    ]:
        assert sign_in(net, provider, signed("RS256", changes)) == outcome, changes
    assert r"no usable claim \"groups\"" in (net.folder / "site-1.log").read_text()


@pytest.mark.parametrize("algorithm", KEYS)
def test_each_algorithm_admits_only_a_sound_token(
    net: Federation, provider: Provider, algorithm: str
) -> None:
    key = KEYS[algorithm]
    if algorithm != "HS256":
        provider.key = key.as_dict(private=False)
    assert sign_in(net, provider, signed(algorithm, {})) == "oidc:ann"

    def promoted(claims: dict) -> str:
        header, _, signature = signed(algorithm, {"groups": []})(claims).split(".")
        return f"{header}.{base64url(json.dumps(claims).encode())}.{signature}"

    def unsigned(claims: dict) -> str:
        return "".join(base64url(json.dumps(part).encode()) + "." for part in [{"alg": "none"}, claims])

    size = {"RS256": 2048, "ES256": "P-256", "ES512": "P-521", "HS256": 256}[algorithm]
    for name, forgery in {
        "other groups": promoted,
        "no signature": unsigned,
        "another key": signed(algorithm, {}, type(key).generate_key(size)),
        "another issuer": signed(algorithm, {"iss": "https://elsewhere.example"}),
        "another audience": signed(algorithm, {"aud": "payroll"}),
        "another nonce": signed(algorithm, {"nonce": "replayed"}),
        "not valid yet": signed(algorithm, {"nbf": int(time.time()) + 3000}),
        "expired": signed(algorithm, {"exp": int(time.time()) - 1}),
    }.items():
        assert sign_in(net, provider, forgery) == "unconfirmed", name
    provider.algorithms.remove(algorithm)
    assert sign_in(net, provider, signed(algorithm, {})) == "unconfirmed"


def test_an_es512_key_may_lack_its_leading_zero(net: Federation, provider: Provider) -> None:
    keys = iter(lambda: jwk.ECKey.generate_key("P-521"), None)
    key = next(key for key in keys if key.as_dict()["x"].startswith(("AA", "AB", "AC", "AD")))
    public = key.as_dict(private=False)
    shortened = base64.urlsafe_b64decode(public["x"]).lstrip(b"\0")
    provider.key = public | {"x": base64url(shortened)}
    assert len(shortened) < 66 and sign_in(net, provider, signed("ES512", {}, key)) == "oidc:ann"
