# How can a worker be kept from leaving anything behind, or from outliving an erasure?

**Problem.** An outside reading found four faults. CatBoost wrote loss curves into the worker's folder, where no erasure, check or audit looked.
A core limit of zero is ignored when dumps are piped to a collector. A worker that was frozen before it read `forget` kept its slices past `complete`.
And a slice that was busy in a child process, or in one call that held Python's lock, was killed as hung for ever, because the pulse came from a thread of the worker's own.

**Overturned in part.** A trainer and its folder are no longer cleaned and kept: see [the second reading](#a-second-reading-cleaning-a-process-is-not-ending-it).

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

## A second reading: cleaning a process is not ending it

After `complete`, a worker still told an erased patient's heart rate. Its learner logged to the temporary folder, as the guide advises, and `logging` kept the unlinked file open.
It also named a folder after its loss, and folders were never deleted. And a learner's child processes outlived a supervisor that was killed.
The common cause: a process that had seen records was cleaned and kept, and no list of what to clean can be complete. Globals, caches and child processes were not on it either.

Now the supervisor forks a trainer for each run. `forget` makes the trainer exit. The supervisor answers only after it has reaped every descendant and removed the run's folder.
`Scratch.empty` is gone. Each trainer greets the site and is admitted like a new worker, since it reads the learner's files anew.

| what the supervisor holds before the fork | against |
|---|---|
| nothing | every run imports PyTorch, which takes seconds |
| the imported learner | a log file that the learner opens at import would be shared by all trainers, which is the same leak. A top-level `torch.cuda.is_available()` would make CUDA unusable after the fork |
| that, warmed by training the sample | thread pools and CUDA do not survive a fork |
| whatever the first trainer imported | the first run would differ from the later ones, and an unknown library may not bear a fork |
| **a fixed list of libraries, as far as the learner imports them** | any other library is imported for each run |

Only the last was built. It costs each run the fork, the import of the learner's file, one more sample and the exit:

| processor time, on a 32-core VM that was overloaded with other work | kept trainer | forked trainer |
|---|---|---|
| a run of one 64-row step, driven over a pipe, mean of 30: `sepsis_net.py` | 16 ms | 203 ms |
| the same, `trees.py` | 9 ms | 96 ms |
| starting a worker for `sepsis_net.py`, once | 5.6 s | 5.9 s |
| `scripts/worker-overhead.py --shards 12 --slices 4`, debug build: seconds a shard beyond the plain loop, each round | 0.3, 0.5, 1.5 | 0.8, 2.4, 1.6 |

The last row's rounds differ by more than the change does, so it needs a quiet machine. That script had also been timing the base's rows instead of the members', which is mended.

A killed supervisor can tidy nothing up, and `PR_SET_PDEATHSIG` reaches only the trainer. So the supervisor holds both ends of a pipe that is set to send `SIGKILL` to the trainer's process
group, and the kernel does so when it closes them. A process can leave its group, as `timeout` does. So a run's processes also carry their folder's number in `RLIMIT_LOCKS`, which Linux no longer
enforces, and the run that removes an abandoned folder kills them. A PID namespace or a cgroup would be plainer, but needs rights that our systemd unit withholds.

Not tried: a forked trainer on a real GPU. The test asks PyTorch's CUDA build whether CUDA was touched before the fork. Not changed: the tunnel on a Ray node passes the bytes of several runs. It runs
no learner's code and keeps no buffer, but like the site it does not wipe the memory that it frees.

## A third reading: what outlasts a process, and who remembers a worker

After `complete`, an erased patient's heart rate was still in an extended attribute of the site's `data/` folder, and in a System V segment. Landlock covers neither.
And a worker that was frozen behind `sh -c 'cat | ...'` outlived its site's crash, with its folder: the frozen `cat` passed on no hang-up, and the folder's lock was still held.
The common cause: we had written a promise about everything ("any other write fails", "a frozen worker is ended") from a mechanism that covered the one route we had tested.
The guide now lists what is confined and what is not.

**A seccomp filter** refuses the calls that leave state in attributes or in the kernel. IPC and mount namespaces would be plainer, but our systemd unit forbids them. The filter lists what is refused
and not what is allowed, since we cannot know every library's calls. It cannot read a path, and refusing `chmod` or `utime` would break `shutil.copy2` in the temporary folder, so those report success
and do nothing. Our first version ignored every `utime`. That would have stopped `Path.touch` from creating files, so setting the present time is allowed.
Not tried: the filter on aarch64, and with a real GPU.

| how to end a dead site's workers | against |
|---|---|
| have the kernel signal the worker's process group when the site's socket closes | `setsid` and `timeout` leave the group, and nobody removes the folder |
| have any new run end a worker that is stopped | misses a running trainer behind a frozen wrapper, and ends other sites' workers |
| record each worker's id and start time | the site knows only the wrapper, whose children may outlive it, and a wiped disk loses the record |
| a variable in the environment | only root can read that of a process that is not dumpable |
| **a mark in `RLIMIT_RSS`, from the site's folder and key** | misses a worker of another user, and one left before the folder was moved |

Only the last was built. Every descendant inherits the mark, and each scratch folder has part of it in its number. (At first the mark was a further part of the name. Workers of the version before
then removed such a folder without ending its processes.) Before a site opens its records it kills the marked processes through pidfds, waits until they
have no memory, and removes the folders. If that takes over a minute it refuses to start.

## A pulse within a pulse

Twice a worker failed with "module 'onnx' has no attribute 'external_data_helper'". We first blamed a full disk. The cause was the timer that sends pulses while
libraries are imported ahead: it counts the processor time of all threads, so it could fire again inside its own handler. The second write raised inside the import, the
error was suppressed, and the library stayed half loaded. In 40 bare starts, ten at a time on a busy 32-core VM, 15 failed in this way. The handler now sets the timer
once it has written, and none of 80 did.
