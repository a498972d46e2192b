# How does a site reach the hubs from inside a hospital?

The design and its tests come from the dropped version 448a45db.

**The problem.** A site opened a plain TCP connection, and gave TLS the peer's IP address as the server name, for which TLS sends no name at all.
Two small relays showed the effect: behind one that demanded the hub's name in the handshake, and behind one that demanded `CONNECT`, the site never served.

**The server name** is now the host of the hub's address. It decides nothing about trust, since the site still pins the hub's key.

| option for the proxy | verdict |
|---|---|
| A setting in `site.toml` | `tamsin join` dials before that file exists, so it would need a flag too. The file would also hold a password. |
| **`HTTPS_PROXY` and `NO_PROXY`** | Chosen. Webhooks and sign-in already obey them, through the same code in `hyper-util`, so no crate was added. |
| The same, but dial directly if the proxy fails | It would spare one upgrade step. But it goes round the hospital's policy, and hides a broken proxy until the direct route closes. |
| Connections over WebSocket, which pass a proxy that opens TLS | Not built. It needs a second layer of TLS and an HTTP server on the port that sites dial. Such a hospital must exempt the hubs' hosts from inspection. |

Numeric loopback addresses never go to the proxy, or `tamsin demo` would fail on every laptop that has the variable set. `localhost` is a name like any other, as it is for curl.
A value that cannot be used, such as a SOCKS proxy, is an error and does not mean "dial directly". `ALL_PROXY` is ignored, because it usually names one.

That version gave the proxy's refusals a log of their own. Now [every failure to reach a hub](saying-what-is-wrong.md) takes one path, so the proxy's words also reach `tamsin status`.

**The cost.** A site that had `HTTPS_PROXY` set only for its webhook now dials the hubs through the proxy too, unless they are in `NO_PROXY`.

**The system's authorities** were read from Debian's file alone, so a site with a webhook did not start on SUSE. A longer list of paths would go stale, so `rustls-native-certs` finds them, and also obeys `SSL_CERT_FILE`.
One certificate that cannot be parsed would make the HTTP client refuse them all, so such ones are passed over.
