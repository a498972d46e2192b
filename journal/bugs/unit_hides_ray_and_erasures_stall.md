# The systemd unit hid Ray from its site

**How it showed.** A site that ran under `tamsin@.service` could not join its Ray cluster, so no erasure of its patients completed. The guide's trial passed, since it runs outside the unit.

**Cause.** `PrivateTmp=yes` hid Ray's sockets in `/tmp/ray`. By reading, `PrivateDevices=yes` also hid GPUs from the site's own workers, and the unit refused the netlink socket by which a machine's addresses are listed.

**Fix.** The unit shares `/tmp`, allows netlink, and allows GPUs but no other device. Binding only `/tmp/ray` was rejected, because the bind misses a folder that Ray makes after the site has started.

**Test.** `test_the_systemd_unit_hides_neither_rays_sockets_nor_gpus` in `tests/test_custody.py` reads the unit. It has not been run under systemd, or with a GPU.

**Cost.** A node can read and write the machine's `/tmp`.
