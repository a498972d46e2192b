# Two programs

**The problem.** The program that hospitals ran also held the benchmark, the fault injector and the simulator, with their
code for wiping and damaging a node's disk. `tamsin recover` imported the testbed for one polling loop. And `cargo tree`
showed that verifying a certificate linked etcd's gRPC client, because `Trust` lived in `node`, and `node` reads the
ledger's settings.

**The tools** are now in `tools/`, behind `tamsin-lab`. A Cargo feature would have kept one program, but then the build that
is tested and the build that is shipped would differ. As it is, the lab runs the very `tamsin` that is shipped, or an older one.

`tamsin demo` and `tamsin synth` are part of the product, so the testbed was cut in three: `synth` makes patients, `launcher`
starts and stops nodes, and `testbed` wraps the launcher with all that freezes, damages, twins or measures them.

**`Trust`** could have gone into `proof`, but then every node's folder would depend on the certificate's HTML. Moving the
ledger's settings out of `ledger` would have dropped gRPC and left TLS and tokio. A small crate for the two public files,
`founding`, frees both `proof` and `client`.

**Tests that need both programs.** Cargo builds only a package's own programs for its tests, and dependencies on another's
are not yet stable. Taking whichever `tamsin` lies in `target/` works under `--workspace`, but under `-p tamsin-lab` it would
quietly test stale code. So the lab's tests first ask Cargo for `tamsin`, in a way that finds nothing to do after
`cargo test --workspace`.

**Tests that need Python or Go** are `#[ignore]`d with the reason, and `scripts/test` includes them. Having them skip
themselves when the tool is missing would show them as passed. Earlier entries name `tamsin bench`, `tamsin chaos` and
`tamsin simulate`, as the commands were then called.
