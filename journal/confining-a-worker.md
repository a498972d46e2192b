# How can a worker be kept from leaving anything behind, or from outliving an erasure?

**Problem.** An outside reading found four faults. CatBoost wrote loss curves into the worker's folder, where no erasure, check or audit looked.
A core limit of zero is ignored when dumps are piped to a collector. A worker that was frozen before it read `forget` kept its slices past `complete`.
And a slice that was busy in a child process, or in one call that held Python's lock, was killed as hung for ever, because the pulse came from a thread of the worker's own.

## Files

| option | for | against |
|---|---|---|
| look for new files after the check | no kernel feature | sees only the folders that it is told of, and only on synthetic slices |
| a scratch folder as the working directory | the same | any absolute path escapes it, and learners read their data by relative paths |
| no writing at all | nothing to tidy up | PyTorch wants a temporary folder, and CatBoost exports only to a file |
| a private `tmpfs` in a mount namespace | the kernel tidies up, and `multiprocessing` works | our systemd unit forbids namespaces, as containers usually do |
| **Landlock, and one temporary folder in `/dev/shm`** | needs no privilege, and binds native code and children | Linux 5.13. The locks of `multiprocessing` fail |

Only the last was built. The worker confines itself, in Python, because the site's command may be `srun` or a container, and because the same code then runs on Ray nodes.
A real CatBoost learner now fails the check with "Can't create train working dir: catboost_info". With `allow_writing_files=False` it passes, though it exports through a temporary file.

A folder outlives a worker that is killed together with its supervisor. Each is locked with `flock` while its worker lives, and every new worker removes those that are not.
So files from the middle of one step can stay in a machine's memory until its next worker starts.

## Watching from outside

The worker forks at its start. The parent, the *supervisor*, reads the processor clocks of all its descendants and sends the pulses. When the site hangs up, or the trainer is
frozen, it kills them all and removes the folder. The site could have watched a local worker through `/proc`, but not one behind `srun` or on Ray.

Three rules cover a frozen worker:

- `forget` is answered. A worker that does not answer is ended before its run is reported.
- The site ends every idle worker that has a stopped process, whenever it looks for a worker.
- The supervisor asks for `SIGCONT` whenever its input stirs or ends, so it wakes when its site dies. `PR_SET_PDEATHSIG` would not do: it follows the
  *thread* that started the worker, and the site's training threads last one slice.

If both processes are frozen in the middle of a slice, the erasure waits for the worker's `timeout`.

## Core dumps

`PR_SET_DUMPABLE` stops every dump, but `exec` undoes it. A core limit of exactly 1 is the one value that stops a piped dump, and it is inherited. So is an empty
`coredump_filter`, which leaves memory out of a dump that is made nonetheless. Nodes and workers set all three. The test reads the two inherited settings; we did not
crash a process under a real collector, since that takes a change to the machine's kernel settings.

Not tried: Landlock on a machine with a real GPU. The rules let a worker open the devices of CUDA and ROCm, and `/proc`, for writing.
