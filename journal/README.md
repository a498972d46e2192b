# Journal

The journal says why Tamsin is built as it is. Each page has a problem, the options with their figures, and our wrong guesses.

| folder | what it has |
|---|---|
| [decisions/](#decisions-and-measurements-by-topic) | One page for each design decision. |
| [measurements/](#decisions-and-measurements-by-topic) | Timed runs, the worse ones too, and what each change gained or cost. |
| [reviews/](reviews/README.md) | Independent tests and second readings, and which targets were met or missed. |
| [bugs/](bugs/README.md) | One page for each bug: how it showed, its cause, the fix and its test. |

[Where the storms stand](measurements/where-the-storms-stand.md) has the present speed and its bottleneck. [The latest outside tests](reviews/outside-tests-at-the-limits.md), [those of the storms](reviews/outside-tests-of-the-faster-storm.md) and [those of 0718e156](reviews/outside-tests-of-0718e156.md) say what was found, and which leads are left.

## The decisions that shaped the system

Accuracy is in points of AUROC. Each figure is of the commit and the machine that its page names.

| question | choice | rival | deciding figure | does it stand? |
|---|---|---|---|---|
| [How do hospitals train together?](decisions/why-not-fedavg.md) | Each trains alone, and the results are combined once. Nothing flows back. | Rounds of federated averaging. | After one round, an exact erasure must replay all 40 hospitals, and not 1/800 of the work. This was argued, and the rival was not built. | Yes. |
| [How is a patient unlearned?](decisions/a-learner-that-subtracts.md) | By subtraction from a least-squares model whose sums are integers. | Replaying shards of networks, or of Newton steps. | It scored 84.05, against 83.4 for pooled logistic regression. A storm of 5,000 took [0.58 s, against 5.4 s](measurements/benchmarks-of-earlier-releases.md#one-machine-01-against-baseline) by replay. | Yes, as the base. Tuned LightGBM later led it by 0.7. |
| [What does a hospital share?](decisions/members-in-place-of-sums.md) | Its own solved weights, with noise, in 795 bytes. Hubs [relay them unread](decisions/sealing-and-relaying.md). | Sums of 440 kB that a hub adds up, as in 0.1.0; or masked sums. | A hub picked the erased stay out of 100 every time from the sums, and 12 times in 1,000 now. Among 40 hospitals it loses 0.42 to pooling, and masked sums lose 1.29. | Yes, but it does not hide an erasure from a hospital that watches every version, and a storm's bytes grow with the square of the hospitals. |
| [How does a slow learner get through a storm?](decisions/a-base-that-always-serves.md) | Its members are served over the subtracted base, and a tainted one is dropped. | Serving each shard's last clean checkpoint, with no base. | Without a base, AUROC fell from 80 to 71 in a storm. Over one, dropping lost at most 0.02 to the clean checkpoint, and needs no new bytes. | Yes. |
| [When must a site refuse to predict?](decisions/no-estimate-allows-an-answer.md) | While it lacks members whose weight can matter. Until then, a tainted member is [handed over](decisions/one-handover.md). | While the missing members are [measured to be worth over a point](decisions/what-members-are-worth.md). | A score missed a gain of many points, since the base that a site serves is mostly the other hospitals'. | Yes. Models from before 0.2.0 still go by their scores. |
| [Who orders erasures, versions and leases?](decisions/one-leader-three-writes.md) | One leading hub, with one batched write in flight, and three writes for an erasure. | Every hub writes, or each request has its own key in etcd. | A storm of 5,000 would be 40 transactions, with no single order to sign. This was weighed on paper. | Yes. The leader's thread and bandwidth are [the limit at 400 hospitals](measurements/four-hundred-hospitals.md). |
| [How long may a cut-off site serve?](decisions/how-long-a-lease.md) | For a lease of 27 s, which a site that stops gives up. | The 5 s of the first releases. | A cut of 20 s refused no prediction, against 990. Giving the lease up took a restart's cost from 27.3 s to 0.8 s. | Yes. Every fence waits that long for a silent site, so [one that does not keep up](decisions/a-site-that-does-not-keep-up.md) now gets less. |
| [What survives the loss of every hub?](decisions/keepers.md) | Up to seven hospitals keep encrypted copies, and four must save each before it is reported. | Every hospital keeps a copy, and all must be heard after a reboot. | One hospital of eight down stopped all predictions under the rival. In a storm, the leader sent 17.5 MB, against 61.3. | Yes. We wanted less recovery code, and got 2,080 lines for 1,440. |
| [What does a restore bring back?](decisions/the-log-lies-with-the-trail.md) | The recovery log is kept beside the audit trail, so a restore is an ordinary recovery. | Guessing the lost ledger from the audit trail. | Keeping the log passed 21 of 23 restore scripts with no new code. The guesses took 1,500 lines, and bred some thirty bugs. | Yes. |
| [Whom does an erasure reach?](decisions/three-rules-of-identity.md) | Stated identity, and one hop over a number whose charts agree. All else waits for a person. | Inferring it from the charts' times and order. | Two tests demanded opposite results of the same bytes. With invented error rates, 42 of 2,000 requests by national number need a person under either rule. | Yes. By record number, with readmissions, 102 need one, against 57 before and an aim of 60. |
| [Does a fence wait for the new model's bytes?](decisions/members-travel-apart.md) | No. A version only lists its members, and sites fetch them afterwards. | One message with every member, which we had patched four times. | A regional storm was fenced in 1.7 s with no refusal, against 17 to 19 s and 192 refusals. The change alone gave 8.0 s on an overloaded machine. | Yes. Without a base it still took 22 s. The fence does wait for every base, which [the other hubs now carry](decisions/the-round-of-bases.md). |
| [Where does a hub keep 60 million patients?](decisions/a-hubs-database.md) | In an embedded LSM tree that can be rebuilt from the ledger. | All in memory; or redb, SQLite or fjall. | Memory would have taken 24 GB. With the database, 10M identifiers took 1.2 to 1.8 GB, and a restart about 4 s. | Yes. A run of 60M had not finished when that page was written. |
| [How does a list of 50,000 travel?](decisions/a-list-in-one-call.md) | In one call, with one receipt for 64 requests. | Ten calls of 5,000, with a receipt for each request. | A regional storm took 4.0 to 4.3 s, against 6.7 to 6.9 s. | Yes, but it missed the aim of 1.5 s, and loads beside it waited twice as long. |
| [When do a storm's bases cross the lines?](decisions/collecting-bases-ahead.md) | While the holders still work, from all three hubs, for one version. | After the version, in turns that the leader gives out. | At 400 hospitals they take 0.5 s, where their limit is 0.43. | Yes. |
| [How are trees erased?](decisions/trees-from-counted-bits.md) | They are trained again from nothing, by counting bits. | Resuming from the first tree that changes; or LightGBM in a worker. | After 160 erasures, 0 to 5 of 400 trees survived. Ours train in 0.3 s, at least four times as fast as LightGBM at the same accuracy. | Yes. Their default weight can cost 0.7 where they find nothing. |

## Decisions and measurements by topic

A figure is of the commit named beside it, and [the benchmarks](../docs/benchmarks.md) have the current ones. [The changelog](../CHANGELOG.md) says what each release was.
"The starting design" is the sketch that we had before any code, and F is the cost of one full retrain. The pages use today's names, but quote commands as they were run; [the words](the-words.md) translates the older ones.

### Bugs at the limits

- [What did the fixes at the limits cost?](measurements/what-the-fixes-at-the-limits-cost.md)
- [How does one bad entry not stop every hub for good?](decisions/applying-an-entry-before-it-is-written.md)
- [How can a request be cut into steps without changing whom it reaches?](decisions/cutting-a-request-into-steps.md)
- [What happens at ten times the lists that the leader can take?](decisions/ten-times-too-many-lists.md)
- [Is any settled hospital over a point worse than its base, or than with 0718e156?](measurements/settled-accuracy-at-unequal-hospitals.md)
- [What happens to a stay that matches an erased one under a linked id?](decisions/an-erased-stay-under-a-linked-id.md)
- [What does a restored hub assume of its earlier self?](decisions/a-hub-that-has-moved.md)
- [A loss that is measured](decisions/a-loss-that-is-measured.md)
- [What must a halt wait for?](decisions/what-a-halt-must-wait-for.md)

### Ten national storms in a row

[Where the storms stand](measurements/where-the-storms-stand.md) has the present table, and what stands in the way. [What breaks a national federation](measurements/what-breaks-a-national-federation.md) has the faults at that size. [The outside tests](reviews/outside-tests-of-the-faster-storm.md) has what they found, and every check.

- [What did the work on storms gain?](measurements/what-the-work-on-storms-gained.md)
- [Where does the time of ten national storms in a row go?](measurements/ten-storms-in-a-row.md)
- [Where does the time of ten national storms go after the first changes?](measurements/ten-storms-after-the-first-changes.md)
- [Whose call does the leader take next, and how much in one step?](decisions/the-leaders-turns-and-budgets.md)
- [Applying a storm beside its writes](decisions/applying-a-storm.md)
- [When should a storm's bases cross the lines?](decisions/collecting-bases-ahead.md)
- [How does a keeper get a step without its pseudonym?](decisions/each-pseudonym-once.md)
- [What must the site that takes a list do before its call leaves, and before its 202?](decisions/the-askers-share-of-a-storm.md)
- [How many round trips does a large entry need?](decisions/a-large-entry-in-one-request.md)
- [Why does a lost ledger take so long to come back?](decisions/taking-a-million-erasures-back.md)
- [How does a hub catch up, when it is emptied or has fallen behind?](decisions/catching-up.md)
- [How does a site start quickly after a million requests?](decisions/a-sites-start.md)
- [Most of a network's units do nothing](decisions/most-units-do-nothing.md)

### Mending the wrong answers of 0718e156

[The outside tests of 0718e156](reviews/outside-tests-of-0718e156.md) has what each pass found, what is open, and every check.

- [What did the fixes of 0718e156 cost?](measurements/what-the-fixes-of-0718e156-cost.md)
- [A backup proves itself](decisions/a-backup-proves-itself.md)
- [A download must be proved whole](decisions/a-download-is-proved-whole.md)
- [When is a list that matches somebody still trouble?](decisions/a-list-that-matches-in-part.md)
- [A restored site assumes a loss](decisions/a-restored-site-assumes-a-loss.md)
- [A silent hospital is no pass](decisions/a-silent-hospital-is-no-pass.md)
- [What became of the work that had not landed?](decisions/features-that-were-taken-out.md)
- [How does a site know that its encounter ids are unique, if nobody has said so?](decisions/ids-that-seem-unique.md)
- [Members that saw little sepsis](decisions/members-that-saw-little-sepsis.md)
- [One account of an erasure's holders](decisions/one-account-of-holders.md)
- [Only proof crosses a number](decisions/only-proof-crosses-a-number.md)
- [How do 3,200 tests pass every time?](decisions/tests-that-fail-by-chance.md)

### Work for 0.2.0

- [Timing erasures at dec9c59d, against 58204880](measurements/erasures-at-0-2-0.md)
- [A storm's work on several threads](decisions/a-storm-on-several-threads.md)
- [A faster replay, with the same bits](decisions/a-faster-replay.md)
- [How does the CDS service trust an EHR?](decisions/an-ehr-signs-its-calls.md)
- [What does an erasure do to a patient who is in a bed?](decisions/erasure-at-the-bedside.md)
- [At which risk does a hospital alert?](decisions/the-alert-threshold.md)
- [How does a ward keep a stay through a crash, and then forget it?](decisions/the-ward.md)
- [Whose result is it?](decisions/whose-result-is-it.md)
- [National size: what was met](measurements/national-size.md)
- [How does a letter to a patient stay true?](decisions/a-letter-of-separate-facts.md)
- [When should a slow leader hand over?](decisions/a-slow-leader-hands-over.md)
- [Can leases be renewed while both followers' disks are slow?](decisions/a-slow-majority-of-hubs.md)
- [How large is a webhook's notice, and what do the receiver's answers mean?](decisions/a-webhooks-size-and-answers.md)
- [What does etcd's unsaved promotion do to the hubs?](decisions/etcd-and-a-learners-promotion.md)
- [How does a hub take sixty million patients, and take them again when it is emptied?](decisions/filling-and-rebuilding-a-hub.md)
- [How can metrics show drift without showing a patient?](decisions/metrics-of-drift.md)
- [How is Tamsin installed?](decisions/packages.md)
- [How does an operator learn what is wrong?](decisions/saying-what-is-wrong.md)
- [How does a site reach the hubs from inside a hospital?](decisions/through-a-hospitals-gateway.md)
- [Where does the time of a national storm go?](measurements/where-the-time-goes.md)
- [How does a stay's erasure reach the same stay under another hash?](decisions/a-stays-aliases.md)

### The storm, and the last wrong answers

[Where the storm stands](reviews/where-the-storm-stands.md) has what was met, what was missed, what is built and not yet taken, and every check.

- [A list is one object](decisions/a-list-is-one-object.md) for its client, and goes [in one call](decisions/a-list-in-one-call.md). The hub makes [one read for each erasure](decisions/one-read-for-each-erasure.md). [What that gains](measurements/what-lists-and-trees-gain.md).
- [Trees from counted bits](decisions/trees-from-counted-bits.md), [an earned weight that stays](decisions/an-earned-weight-stays.md), and [a score that outlasts a restart](decisions/a-score-that-outlasts-a-restart.md).
- [Every leader begins an era](decisions/every-leader-begins-an-era.md), [a request is saved before its records go](decisions/a-request-is-saved-before-its-records-go.md), and [a purge that waited is dated by the end of its wait](bugs/held_purge_is_dated_too_early.md).
- [Where "nothing stored" is kept](decisions/where-nothing-stored-is-kept.md), [a draft outlasts its roster](decisions/a-draft-outlasts-its-roster.md), and [a trail without its log](decisions/a-trail-without-its-log.md).
- [A switch waits for a slow site](decisions/a-switch-waits-for-a-slow-site.md).
- [Splitting `protocol`](decisions/splitting-protocol.md).

### Rules that replaced guesses

After 58204880 we stopped patching four designs whose fixes kept breeding bugs. [Where those redesigns stand](reviews/where-the-redesigns-stand.md) has what was met, what was missed and every check.

- [Three rules of identity](decisions/three-rules-of-identity.md): only stated identity joins, a number reaches one hop, and all else is a draft.
- [A long request of links is one entry](decisions/a-long-request-is-one-entry.md), and its pairs follow.
- [No clock undoes a withdrawal](decisions/no-clock-undoes-a-withdrawal.md), and [what a quorum has saved stands](decisions/what-a-quorum-has-saved-stands.md).
- [A list says whom it found](decisions/a-list-says-whom-it-found.md), and [a holder may have stored nothing](decisions/a-holder-that-stored-nothing.md).
- [The recovery log lies with the audit trail](decisions/the-log-lies-with-the-trail.md), so the trail never writes to the ledger. [Which of its lines is the request?](decisions/which-line-is-the-request.md)
- [Backups without a stop, and a restore that only adds](decisions/backup-and-restore.md). [Why a status waited for the disk](bugs/status-waits-for-the-disk.md).
- [A stay remembers its exports](decisions/a-stay-remembers-its-exports.md), and [an export is one folder with its manifest](decisions/what-one-export-is.md).
- [What is present but unreadable](decisions/present-but-unreadable.md) never counts as absent.
- Stored records: [dated hours](decisions/a-dated-hour-needs-a-time.md), [old copies](decisions/what-an-old-copy-cannot-prove.md), [unique encounter ids](decisions/unique-encounter-ids.md), [spellings at a predecessor](decisions/spellings-at-a-predecessor.md) and [patients whom no id explains](decisions/patients-whom-no-id-explains.md).
- [What the missing members are worth](decisions/what-members-are-worth.md), and [a weight that members earn](decisions/a-weight-that-members-earn.md).
- [What the redesigns cost](measurements/what-the-redesigns-cost.md) in speed.
- [One wire format for each release](decisions/one-wire-format.md).
- [PyTorch without its libraries for GPUs](decisions/pytorch-without-a-gpu.md): why the tests still install those.

### Learning

- [A learner that subtracts](decisions/a-learner-that-subtracts.md): least squares makes erasure a subtraction, and cost no accuracy.
- [Why there are no FedAvg rounds](decisions/why-not-fedavg.md): one round spreads a patient to every shard.
- [Noise against differencing](decisions/noise-against-differencing.md): where it went in 0.1, and what no affordable noise hid.
- [Members in place of sums](decisions/members-in-place-of-sums.md): each hospital solves alone, and wins the loss back from those that chart alike.
- [The `mlp` learner](decisions/mlp-ensemble.md): tiny slices, and serving 800 networks.
- [Cumulative slices](decisions/cumulative-slices.md): a step draws on every slice so far, and slicing stops costing accuracy.
- [A base that always serves](decisions/a-base-that-always-serves.md): replayed members over the subtracted base, their share, and what hubs relay.
- [Who sets the members' weight, and where is it kept?](decisions/the-members-weight.md) The hospitals, in the model spec but outside what is trained.
- [Which layout stays within a point of pooled training?](measurements/the-gap-to-pooled-training.md) One or two shards a hospital, of a wider network.
- [How can one shard train on several cores, with the same bits?](decisions/several-cores-for-one-shard.md) Each thread owns some of the units.
- [Learners in Python](decisions/python-learners.md): our own ONNX interpreter, and what a worker costs.
- [Ray only places workers](decisions/ray.md): keeping records out of Ray, telling slow from hung, and eight machines against one.
- [Each hospital pins its own hardware](decisions/unlike-hardware.md): one model spec for processors and GPUs, and what a GPU showed.
- [How does a site know that it serves what was trained?](decisions/served-as-trained.md) Each export carries the learner's own risks.
- [What may one hospital's members cost the others?](decisions/one-budget.md) One budget of bytes, memory and operations.
- [How can a worker be kept from leaving anything behind?](decisions/confining-a-worker.md) The kernel confines it, and its trainer ends with each run.
- [How do a candidate and the serving model share one Ray cluster?](decisions/sharing-a-cluster.md) Erasures first, also before audits.
- [How can a candidate make progress under steady erasures?](decisions/stopping-a-run.md) Only the trainer is killed, and one place on Ray is kept.
- [When should a risk carry a warning?](decisions/when-a-risk-is-doubtful.md) Limits of physiology, and how often real stays cross them.
- [Was it right to loosen the bound for a hospital without records?](reviews/the-newcomers-bound.md) No: the sample was too small.
- [A runtime for trees and sequence models](decisions/a-runtime-for-trees-and-sequences.md): RTen at home, and our interpreter for what other hospitals send.
- [How does a scikit-learn pipeline reach a site?](decisions/scikit-learn.md) skl2onnx converts it, and we rewrite the operators of ONNX-ML.
- [Pin a learner's effect](decisions/pin-the-effect.md): other pretrained weights had the same fingerprint.
- [Changing the model](decisions/changing-the-model.md): a candidate must not be able to hurt other hospitals.
- [A full retrain in an evaluation](decisions/evaluation.md): read the sites' files, as an audit does.

### A site

- [What does one prediction cost?](measurements/the-cost-of-a-prediction.md) The parser, the features and HTTP, and why bursts are still slow.
- [How long does each command and route take?](measurements/the-time-of-every-command.md) A survey, and FHIR import on several threads.
- [Subtract or replay](decisions/subtract-or-replay.md): two ways to train, and the default layout.
- [Finish the run](decisions/finish-the-run.md): never restart a replay, and spend checkpoints on shards.
- [Planning over a base](decisions/planning-over-a-base.md): what `tamsin plan` asks now, and why no layout saves members from a storm.
- [How is one stay erased, and how do old stays leave?](decisions/erasing-one-stay.md) By an id that looks like a pseudonym and is on no roster.
- [How can a member serve after its patient is erased, without a false fence?](decisions/serving-while-retraining.md) An offer is clean through less than it has taken in.
- [What may answer when no lease does?](decisions/a-standby-model.md) A model of public records, which the site keeps apart from the federation's.
- [How little can a holder do for an erasure, and for a load?](decisions/what-a-holder-does.md) Products of bytes, and checkpoints that are written afterwards.
- [Zeros in place](decisions/zeros-in-place.md): erasing records durably, on disks that fail.
- [Which copy of a patient's records is newer?](decisions/which-copy-is-newer.md) The one that names the other as its ancestor.
- [Which history's version of an hour is newer?](decisions/which-hour-is-newer.md) The one that descends from the other's last load of that hour.
- [How is an earlier release kept off newer folders?](decisions/keeping-earlier-releases-out.md) By a name that it already refuses.
- [What should a site do with one stay under two patients?](decisions/one-stay-under-two-patients.md) Store it, and say so.
- [Reading records](decisions/reading-records.md): parsers, and the choice of allocator.
- [Further columns](decisions/further-columns.md): a fixed row with spare places, named at founding.
- [A form refuses, and never rewrites](decisions/forms-refuse.md): identifier systems, and why no id is folded.
- [How can `site-4|123` keep its meaning?](decisions/whose-ids-a-newcomer-has.md) A newcomer's system comes from its key, and a successor's from its predecessor.
- [How is a registry's list read without erasing a stranger?](decisions/how-is-a-registrys-list-read.md) One strict reader.
- [How are tables read as people really save them?](decisions/one-reader-of-tables.md) One reader for records, lists, indexes and labels, and what it still refuses.
- [What is no id, and who decides?](decisions/one-check-of-ids.md) Null markers, masks and rewritten numbers.
- [How can a later FHIR export be loaded without losing values?](decisions/whole-stays-from-fhir.md) Whole stays, with their versions.
- [Which hours has a FHIR stay?](decisions/which-hours-has-a-fhir-stay.md) Those of intensive care, by one rule for cards and loads.
- [Which codes and units are the model's?](decisions/which-codes-are-the-models.md) Those that are read, those that warn, and spellings.
- [Is a FHIR export whole?](decisions/is-an-export-whole.md) Count what the files hold against the manifest.
- [Which time does a series of exports have?](decisions/each-stay-has-its-own-time.md) None: each stay has its own.
- [How does a site tell an old record from a correction?](decisions/old-record-or-correction.md) By the time as of which its source knew it.
- [How does a trail know what it lacks?](decisions/how-does-a-trail-know-what-it-lacks.md) The ledger fills it in, and witnesses its length.
- [HTTP lanes](decisions/http-lanes.md): quick predictions beside 64 MiB tables.
- [Predictions in a storm](decisions/predictions-in-a-storm.md): five ways to share the processor, and the one that stayed.
- [The console and webhooks](decisions/console-and-webhooks.md): paged at the hub, with a bookmark for an outbox.
- [The privacy officer's console](decisions/the-officers-console.md): outcomes instead of "Complete", and drafts that can be checked.
- [How does the console avoid misleading an officer?](decisions/the-console-never-misleads.md) Five causes, and a rule for each.
- [How is a load with wrong labels or units noticed?](decisions/a-load-as-a-whole.md) One census, for the command and for the site.
- [The audit trail is the only thing stored](decisions/the-audit-trail.md): references, who asked and drafts all follow from it.

### The protocol and the ledger

- [How long should a lease be, and who may end one early?](decisions/how-long-a-lease.md) 27 s, changed by approval, and given up by a site that stops or restarts in place.
- [How can two releases run side by side?](decisions/two-releases-side-by-side.md) Links agree on a format, and the ledger names what all hubs read.
- [One leader, three writes](decisions/one-leader-three-writes.md): how erasures, versions and leases are ordered.
- [The ledger remembers for the site](decisions/the-ledger-remembers-for-the-site.md): wiped disks, old backups and rollbacks.
- [A recovery that forgets nobody](decisions/a-recovery-that-forgets-nobody.md): an unknown roster holds everyone.
- [Links in the ledger](decisions/links-in-the-ledger.md): erasing a person who has several identifiers.
- [Whom does an erasure erase?](decisions/whom-an-erasure-erases.md) What was shown, and the links that came first. It overturns part of the entry above.
- [When was an erasure complete, if the ledger has lost that?](decisions/when-a-recovered-erasure-was-complete.md) Receipts bring back the times.
- [Welcoming in turns](decisions/welcoming-in-turns.md): why no new leader lasted at 400 hospitals.
- [How can a site be welcomed without its roster?](decisions/welcoming-with-digests.md) Both sides keep digests, which an unheard erasure does not spoil.
- [How can a version arrive without its bytes?](decisions/members-travel-apart.md) Bases go with it, and members are fetched at a pace that builds no queue.
- [How often should a version be published?](decisions/the-pace-of-versions.md) In rounds, on half of the leader's line.
- [Large persons](bugs/large-persons.md): a short call that names many identifiers, and what it cost the leader.
- [What the fixes cost](measurements/what-the-fixes-cost.md): little time, and half as much memory again at a hub.
- [What did the second round of fixes cost a storm?](measurements/what-the-second-fixes-cost.md) 2 to 12%, and 11 to 19% with links.
- [What sealing and a base cost](measurements/what-sealing-and-a-base-cost.md): nothing with the default learner, and time and memory with a slow one.
- [Quotas, and nothing too large](decisions/quotas-and-sizes.md): what one hospital may write.
- [How can a quota bound a hostile hospital, and never an honest one?](decisions/quotas-that-honest-work-never-meets.md) A quota for each kind of work, and a yearly reserve for bursts.
- [How can a weekly list of millions cost only its difference?](decisions/following-a-registry.md) The audit trail remembers who is on it.
- [What holds up a first list of millions, and a national index?](measurements/long-lists-and-large-indexes.md) Linking became faster, and both aims are missed.
- [Loss by content](decisions/loss-by-content.md): recognising lost rows inside a stay that went on, and the scrub.
- [A member that forgets](decisions/a-member-that-forgets.md): etcd after a wipe or a restore.
- [How can a few hospitals guard the ledger for all?](decisions/keepers.md) Quorums of keepers that meet in two.
- [How can an erasure wait for only three writes?](decisions/three-writes.md) Other work rides on them, and touches run beside them.
- [What must the leader's thread do for a storm?](decisions/the-leaders-thread.md) A quarter of the processor time, by searching each table once.
- [What limits a storm at 400 hospitals?](measurements/four-hundred-hospitals.md) One round of bases on the leader's line, and the leader's thread before and after it. Still open: a new leader's welcomes took 20 s after many storms.
- [What did the keepers gain?](measurements/what-the-keepers-gain.md) A regional storm takes 1.9 s instead of 5.1, and a single erasure one round trip more.
- [What did the work on speed gain as a whole?](measurements/what-the-speed-work-gained.md) A regional storm takes 1.2 s instead of 4.4, loads wait longer, and most aims are missed.
- [Did the work for large federations slow down a small one?](measurements/what-the-database-and-copies-cost.md) Erasures wait about as long, and the leader sends 9% more in a storm. A storm with neural networks misses its aims.
- [Rot and rollbacks at the hubs](decisions/rot-and-rollbacks.md): mend in place, seal the end, and ask the peers.
- [What becomes of a chart while its draft waits?](decisions/setting-a-chart-aside.md) It is kept and unlearned, and the fence waits for that.
- [What may a data feed say of other hospitals' patients?](decisions/a-token-speaks-for-its-hospital.md) Nothing, and its links are judged when somebody is erased.
- [How far does a data feed's link lead?](decisions/a-feed-knows-only-its-charts.md) To and from its own charts, and never from one shared number to another hospital.
- [Where does a hub keep sixty million patients?](decisions/a-hubs-database.md) In an embedded database; and why a fence keeps every signature.
- [Years of requests](measurements/years-of-requests.md): a hub's memory and restart at five million.
- [Libraries or handwork](decisions/libraries-or-handwork.md): what we gave up to libraries, and why a map and the etcd messages stay ours.
- [What happens to a complete erasure when a holder turns up?](decisions/a-completion-never-changes.md) [A second reading](reviews/attacking-addenda.md) found nine faults in that.
- [Which times stand when two histories of the ledger both have some?](decisions/which-times-stand.md)
- [What may a recovery assume about the history that it has lost?](decisions/what-a-recovery-may-assume.md) Nothing about a lease, a removal or a step, unless a witness or a receipt shows it.
- [How does a hub catch up without filling the leader's link?](bugs/hub_never_catches_up_on_slow_link.md) Each hub drops the probes that its etcd member repeats.
- [Where do the seconds of a change of leader go?](measurements/a-change-of-leader.md) Two elections in a row, and every roster sent again.

### Proof and security

- [How can 5,000 certificates be fetched and verified in seconds?](decisions/certificates-by-the-thousand.md) With 32 to a request, and on all cores.
- [Checkpoints that know whom they saw](decisions/checkpoints-that-know-whom-they-saw.md): the end of the checkpoint too many.
- [How can a certificate name a checkpoint whose label is damaged?](decisions/a-label-at-both-ends.md) The label has several copies.
- [A disk that is not mounted](bugs/a-disk-that-is-not-mounted.md): its files seem to be gone, and are not.
- [Purge first](decisions/purge-first.md): the disks are clean and attested at once, and a tainted run goes on in memory.
- [What an erasure waits for](decisions/what-an-erasure-waits-for.md): not for a candidate, and not for free space.
- [Certificates and the roster snapshot](decisions/certificates-and-the-roll-call.md): proving who did not hold the patient.
- [When does a shared number make two charts one person?](decisions/a-number-is-evidence.md) When nothing contradicts it, judged once at the erasure.
- [Whose is a number that two charts claim?](decisions/whose-number-is-it.md) An officer says, and every carrier has a draft of its own.
- [Who a FHIR Patient is](decisions/who-a-fhir-patient-is.md): which identifiers to link, and the certificate of a person.
- [Auditing a running site](decisions/auditing-a-running-site.md): catching a lie without false alarms.
- [Whose worker retrains the members in an audit?](decisions/the-auditors-learner.md) The auditor's, or else they are taken on trust.
- [Slow clients give way](bugs/slow-clients-give-way.md): two dripping uploads kept erasures out.
- [What a preview gives away](decisions/what-a-preview-gives-away.md): the look-up that catches a typing error is a membership oracle.
- [The list of identifiers is the hub's word](decisions/the-list-is-the-hubs-word.md): why a completion fact would not prove it.
- [Sealing and relaying](decisions/sealing-and-relaying.md): hubs pass on what they cannot read, and who is to blame when it will not open.
- [Keys and TLS](decisions/keys-and-tls.md): no authority that stays online.
- [A name that pins the keys](decisions/a-name-that-pins-the-keys.md): one flipped bit made erasures erase nobody.
- [Invitations](decisions/invitations.md): letting a hospital in without trusting the hubs.
- [Approvals](decisions/approvals.md): decisions that sites verify, that outlive a lost ledger; and why no roster can be written off.
- [Scoring a candidate](decisions/scoring-a-candidate.md): every hospital's part of it, with no second fence.
- [Signing in](decisions/signing-in.md): OpenID Connect with no table of attempts and no cache; and where hospitals' names are kept.
- [Hostile Parquet](bugs/hostile-parquet.md): a kilobyte could stop a hospital; and what else the fuzzers found.

### Testing

- [What the simulator found](bugs/the-simulator.md): seven bugs, all after a rollback of the ledger.
- [A loss is saved when it is seen](bugs/a-loss-is-saved-when-seen.md): three ways in which a site knew that it lacked records, and forgot.
- [The real engine in the simulator](decisions/the-real-engine-in-the-simulator.md): judging bytes instead of a stand-in.
- [A second reading](reviews/a-second-reading.md): bugs in what the simulator leaves out.
- [Judging from outside](decisions/judging-from-outside.md): telling what a version owes to whom from what clients see.
- [The chaos test gets an operator](decisions/chaos-with-an-operator.md): recoveries, removals and damaged keys, judged from outside.
- [Does Tamsin keep its promises, seen from outside?](reviews/checking-the-promises.md) Every run of the check, and what it cannot see.
- [Are the changed fault tests as strict as before?](reviews/checking-the-changed-fault-tests.md) Most are, and each of the others has a proposed tightening.
- [Did the redesigns loosen the checks?](reviews/second-reading-of-the-redesigns.md) A few, and one changed test hid the erasure of a stranger.
- [Judging links](decisions/judging-links.md): who must be gone, who must stay, and a fair measure of what links cost.
- [How can a simulation tell that the right people were erased?](decisions/a-reference-model-of-who-is-erased.md) By the true order of events; it found four bugs.
- [How can a client tell whom a serving member has seen?](decisions/members-that-tell.md) Chaos with a Python learner that remembers markers.
- [A restart as the oracle](measurements/a-restart-as-the-oracle.md): seeing stale members from outside, and the runs after sealing, approvals and the base.
- [The chaos runs of 0.1](measurements/chaos-runs-of-0.1.md): what each kind of fault cost in refusals and waits.
- [The suite on two cores](measurements/two-cores.md): four failures after twenty green runs.
- [How can every check run in a quarter of an hour?](decisions/suites-side-by-side.md) One build, and the suites side by side.
- [Two programs](decisions/two-programs.md): keeping the tools out of what hospitals run.
- [A benchmark that checks](decisions/a-benchmark-that-checks.md): measuring from outside, and checking the answers.
- [How can the benchmark time erasures without slowing them?](decisions/timing-without-polling.md) Lookups that wait, and how little that gained in a storm.
- [How can one machine measure a regional network?](decisions/a-network-on-one-machine.md) A relay of packets between namespaces, checked against another.
- [Synthetic hospitals](decisions/synthetic-hospitals.md): 120M records from a seed, and what they are no evidence of.
- [How can a test know that an untidy folder has opened whole?](decisions/folders-with-a-past.md) By what its own release answered.

### Figures that the manual used to have

- [Benchmarks of earlier releases](measurements/benchmarks-of-earlier-releases.md), with the runs of 400 hospitals on separate machines.
- [Chaos runs](measurements/chaos-runs-before-0.2.0.md), [slow models](measurements/slow-models-before-0.2.0.md), and [what catches each planted bug](measurements/what-catches-each-planted-bug.md).

### Decided while fixing bugs

- [A bound on the work of judging charts](decisions/bounding-the-search-of-charts.md)
- [A draft's id stands for one question](decisions/a-draft-keeps-its-id.md)
- [What bounds the memory and time of a request?](decisions/what-bounds-a-request.md)
- [When may a site answer a call that its audit trail records?](decisions/an-answer-waits-for-its-events.md)
- [What keeps an erasure open when its own holders are done?](decisions/what-keeps-an-erasure-open.md)
- [What stops a hub that is resumed with its memory?](decisions/a-hub-that-is-resumed.md)
- [What can end a lease while a site's clock stands still?](decisions/a-site-whose-clocks-stand-still.md)
- [What the fixes after 9c4fe45 cost](measurements/what-the-last-fixes-cost.md)
- [Which of a restored trail's calls has the ledger lost?](decisions/which-calls-has-the-ledger-lost.md) Those of which it has no deposit and no mark.

## Bugs

[The list of bugs](bugs/README.md) has a page for each, and [the reviews](reviews/README.md) say how most were found. The open ones are in [the known issues](../README.md#known-issues).
