# A `.psv` file of many encounters became one patient

**Found by** an outside test of the clients, as a lead.

**How it showed.** A ward's export with `|` between its cells, a column of encounters and none of patients was loaded as one patient, named after the file. No erasure of any of its real patients reaches it.

**The cause.** A PhysioNet file is named after its patient, and has one stay. The name was taken for any file with that ending.

**The fix.** A second encounter refuses a file whose patient is only its name. The message asks for a column `patient_id`.

**The test** is among those of folders in `crates/records/tests/dialects.rs`.

**The cost.** A file with several stays of the patient after whom it is named needs that column too.
