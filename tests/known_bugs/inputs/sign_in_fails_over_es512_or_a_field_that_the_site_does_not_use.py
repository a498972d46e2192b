"""Nobody can sign in through a provider that signs with ES512, or whose ID token has `amr` or `address` as text, although the site uses neither.

It breaks promise 155. ES512 is standard, and the two texts are not.
The cause is the library behind `Provider::redeem` in crates/api/src/sign_in/provider.rs. It lacks that curve, and parses every standard claim strictly.
It would be right to verify with a library that takes all three. With `control`, the provider signs with ES256 and leaves those claims out."""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse

from harness import Cluster, need, run
from joserfc import jwk, jwt

SETTINGS = """
[oidc]
issuer = "{issuer}"
client_id = "tamsin"
roles_claim = "groups"
roles = {{ office = ["erase"] }}
"""
KEYS = {"ES256": jwk.ECKey.generate_key("P-256"), "ES512": jwk.ECKey.generate_key("P-521")}
HABITS = [
    {"alg": "ES512"},
    {"claims": {"amr": "pwd"}},
    {"claims": {"address": "1 High Street"}},
]
present = {}


class Provider(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        issuer = present["issuer"]
        metadata = {
            "issuer": issuer,
            "authorization_endpoint": f"{issuer}/authorize",
            "token_endpoint": f"{issuer}/token",
            "jwks_uri": f"{issuer}/keys",
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["RS256", *KEYS],
        }
        keys = {"keys": [KEYS[present["alg"]].as_dict(private=False)]}
        self.answer(keys if self.path == "/keys" else metadata)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        now, alg = int(time.time()), present["alg"]
        claims = {"iss": present["issuer"], "aud": "tamsin", "sub": "ann", "groups": ["office"]}
        claims |= {"iat": now, "exp": now + 300, "nonce": present["nonce"], **present["claims"]}
        token = jwt.encode({"alg": alg}, claims, KEYS[alg], algorithms=[alg])
        self.answer({"access_token": "unused", "token_type": "Bearer", "id_token": token})


def signs_in(c, habit):
    present.update({"alg": "ES256", "claims": {}} | habit)
    begun = c.call("site-1", "/console/sign-in", auth={}).headers
    query = dict(parse_qsl(urlparse(begun["Location"]).query))
    present["nonce"] = query["nonce"]
    cookie = {"Cookie": begun["Set-Cookie"].split(";")[0]}
    ended = c.call("site-1", f"/console/callback?code=1&state={query['state']}", auth=cookie)
    return ended.headers["Location"] == "/console/"


def check() -> str:
    provider = ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    present["issuer"] = f"http://127.0.0.1:{provider.server_port}"
    c = Cluster(1, 1)
    c.kill("site-1")
    with open(c.dir / "site-1/site.toml", "a") as file:
        file.write(SETTINGS.format(issuer=present["issuer"]))
    c.start("site-1")
    refused = [habit for habit in ([{}] if "control" in sys.argv else HABITS) if not signs_in(c, habit)]
    need(not refused, f"BUG: nobody can sign in through these providers: {refused}")
    return "ok"


run(check)
