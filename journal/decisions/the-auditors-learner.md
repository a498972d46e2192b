# Whose worker retrains the members in an audit?

**Problem.** The audit retrained in its own process, but started workers by the command in the audited site's `workers.toml`. A fingerprint is the worker's own word.
A wrapper that went on training on 100 erased patients gave the same checkpoints to the site and to the audit, which said that every bit agreed.

**The auditor brings the command,** with `--worker`. It is compared with the model spec that a hub signed, by its fingerprint and by its sample model. Comparing it with the
site's `hardware.toml` would let a site pin other weights. It does not run on the site's Ray cluster, whose nodes have the site's Python.

**Without the flag** there were three choices:

| option | against |
|---|---|
| refuse, or exit with 4 | a hospital could no longer check itself with one command, and an auditor without its GPUs could check nothing |
| retrain the base alone | misses accidents, such as a learner that is not deterministic on real slices |
| **use the site's worker, and list the members as taken on trust** | the exit code is 0 for less than a full proof |

Exit code 0 keeps its meaning: no bit differed. The signed report records who retrained, so `tamsin verify` words it the same way, and `--strict` refuses it, as it does a
certificate with a silent hospital. The contribution and the retired checkpoints are judged against what retraining gave, so they move under *Taken on trust* too.

The report's format is now `tamsin audit 2`. Reports of the first format do not say who retrained, and are no longer read.
