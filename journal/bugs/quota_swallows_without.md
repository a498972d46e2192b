# A quota swallowed an operator's `--without`

**How it showed.** A tester of the latest fixes lost the ledger and one hospital. Only a hospital that [overdrew its quota](quota_holds_halt.md) in the recovery ran `tamsin recover --without`, and the halt never ended.

**Cause.** The excused sites travelled only in the vouch, which is the last call, and an overdrawn site never got that far.

**Fix.** A site names them in a call of its own, `Excuse`, after its requests and links and before anything that a quota can refuse. The vouch still names them, for a consent that comes later.

**Test.** `losses::a_site_that_cannot_give_everything_back_*` in `crates/protocol/tests/leader`, which failed before the fix.

**Cost.** Wire format 7 gains a call, and a recovery with `--without` takes one more round trip. A member could already excuse others by vouching, so it gains no power.
