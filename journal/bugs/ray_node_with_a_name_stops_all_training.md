# A Ray node with a host name stopped all training

**Found by.** An independent test of Ray and the workers.

**How it showed.** One node was started with its name in `--node-ip-address`. The site gave up the whole cluster, and said that it did not answer.

**Cause.** The site read a node's address as an IP address, and took a line that it could not read for silence.

**Fix.** The site keeps the name, and resolves it when it connects.

**What else was weighed.** The node could resolve its own name, but sweeps find a node by the address that Ray has for it.

**Cost.** The name must stand for an address that the site can reach, on the node too. Otherwise the status says that this node cannot be reached, and the others train.

**Test.** `a_node_is_reached_by_its_name`.
