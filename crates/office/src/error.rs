//! Why the office will not do something.

/// Why a step was refused, or could not be kept.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No disk took it, or none can be read. It is safe to try again.
    #[error("this site cannot use its audit trail: {0}")]
    Disk(String),
    /// No draft has that id.
    #[error("no such draft is known")]
    UnknownDraft,
    /// The approver is the author of the draft, or of a link that adds to it.
    #[error(
        "a draft must be approved by another person than its author, or the author of a link that \
         adds to it"
    )]
    OwnDraft,
    /// The draft cannot be cancelled any more.
    #[error("the draft was approved already")]
    Approved,
    /// The draft cannot be approved any more.
    #[error("the draft was cancelled; send the list again to make a new one")]
    Cancelled,
    /// The draft may have been cancelled in events that the trail has lost.
    #[error(
        "the audit trail has lost events since this draft was made, and one may have cancelled it; \
         cancel it, and send the list again if it is still wanted"
    )]
    InDoubt,
    /// The ledger has erased all whom the draft names.
    #[error(
        "every patient of this draft is erased already, by another request or by an approval that \
         the audit trail has lost; that cannot be undone, and the draft is closed"
    )]
    Spent,
    /// The approver has made a stay of a batch older.
    #[error(
        "you have changed the date of admission of a stay in this batch, so another person must \
         approve it"
    )]
    OwnDates,
    /// A batch has a stay that is not due any more.
    #[error(
        "nothing was erased, and this draft is withdrawn: the limit on age was suspended, lifted or changed, \
         one of its patients was erased, a date of admission has changed, or records are missing. While a \
         limit is in force, any stays that are still due get a new batch"
    )]
    NotDue,
    /// There is no room for another draft.
    #[error("too many drafts are waiting; approve or cancel some, and try again")]
    TooManyDrafts,
}
