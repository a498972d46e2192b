# How is Tamsin installed?

**The problem.** There was no package, so each hospital needed Rust or a copied file. Two releases that could not talk to each other both called themselves 0.1.0.

`scripts/package` comes from the dropped version 448a45db, which made the Debian package and the wheel. Its program needed a C library as new as the builder's.

| option for older systems | verdict |
|---|---|
| Build on the oldest system | It needs a container, and somebody to remember. |
| musl | It brings another allocator, so every figure that we have would need measuring again. Not tried. |
| Link against an old glibc with Zig | One more toolchain. Not tried. |
| **Build glibc into the program** | Chosen. It is one flag, and keeps the allocator. Names are resolved by `/etc/hosts` and DNS, and a fix to glibc needs a new package. |

**The test builds nothing.** A release build would starve the other tests of cores, so the script takes `--program`, and the test packs the program that is there already. It installs the Debian package over throwaway layers of `/etc`, `/usr` and `/var`, runs the demo from that and from the archive, and takes a patient to a certificate with the wheel.

So no test covers the script's own build. By hand we linked a debug build with that flag and packed it. It ran the demo and passed `tests/test_reaching_hubs.py`, which resolves names. We ran it on no older distribution, and did not time it.

`--version`, the status and `tamsin_build_info` give the three formats beside the version, since builds between releases differ in those.

We also followed the deployment guide's commands once, from the Debian package to two certificates, with three hubs and two hospitals on one machine and a stand-in for systemd.

**Not done.** No test does that, or tries `cargo install --git`. A package does not stage the next release beside the running one. Hubs cannot be added, moved or retired, and a hospital cannot get a new key.
