# A holder that comes back stops every hospital

**Found by.** An outside test of large loads and floods.

**How it showed.** A hospital was down while 800,000 patients were erased, of whom it held 300,000. When it came back, no hospital had a request accepted for 30 to 50 s. With 410,000 erasures and three hubs on a busy machine, the others also refused predictions for 45 s.

**The cause,** as read from the code. An entry takes 2 to 3 MiB of attestations, which is up to 200,000 erasures (`crates/hub-rules/src/leader/next_entry.rs`). That bound suits a storm whose rows are in memory. These rows are old, and each costs several reads, so one step takes 10 to 45 s. During a step the leader answers no call and renews no lease.

**It is open.** No fix has been tried. An entry should take only as many attested erasures as can be applied in a fraction of a second.

**The test.** [Its script](../../tests/known_bugs/overload/returning_holder_stops_every_hospital.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
