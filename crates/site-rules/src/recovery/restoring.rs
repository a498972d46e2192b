//! Gives a ledger back the receipts and sealed copies that a site has saved, one bounded call at a
//! time and in the order of their [`Turn`]s.

use std::collections::VecDeque;

use tamsin_protocol::{
    Call, CallId, LISTED_MAX, ListReceipt, RESTORED_BYTES, Receipt, SealedCopies, ToHub, Turn,
};

use crate::core::Core;
use crate::interface::{Output, Recalled};

/// A site gives back this many receipts in one call at most.
const RESTORED_MAX: usize = 8_192;

pub(crate) struct Restoring {
    gives_copies: bool,
    /// Those that are not over yet.
    turns: &'static [Turn],
    /// Where the copies of the present turn go on, unless they have all been given back.
    copies_from: Option<u64>,
    /// Those that were read, and have yet to be given back.
    copies: VecDeque<SealedCopies>,
    /// Whether the receipts are too many to be read at once. Each turn then goes through all of them.
    is_paged: bool,
    /// Where they go on in the present turn, unless they have all been read.
    receipts_from: Option<u64>,
    receipts: VecDeque<Receipt>,
    /// Their requests follow no link, so they can come last.
    lists: VecDeque<ListReceipt>,
    /// The call that it waits for, unless it waits for the disk.
    call: Option<CallId>,
}

impl Restoring {
    /// The copies are the whole history, so a site gives them only to a ledger that may lack some.
    pub(crate) fn begin(core: &mut Core, gives_copies: bool) -> Self {
        core.outputs.push(Output::Recall(0));
        Self {
            gives_copies,
            turns: &[Turn::Withdrawals, Turn::Links, Turn::Requests],
            copies_from: gives_copies.then_some(0),
            copies: VecDeque::new(),
            is_paged: false,
            receipts_from: None,
            receipts: VecDeque::new(),
            lists: VecDeque::new(),
            call: None,
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.turns.is_empty()
    }

    pub(crate) fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub(crate) fn recalled(&mut self, core: &mut Core, recalled: Recalled) {
        match recalled {
            Recalled::Receipts(mut receipts, mut lists, next) => {
                (self.is_paged, self.receipts_from) = (self.is_paged || next.is_some(), next);
                if self.is_paged {
                    receipts.retain(|it| Some(&it.turn()) == self.turns.first());
                    lists.retain(|_| self.turns.len() == 1);
                }
                receipts.sort_by_key(Receipt::turn);
                (self.receipts, self.lists) = (receipts.into(), lists.into());
            }
            Recalled::Unreadable(_) => return,
            Recalled::Copies(copies, next) => {
                (self.copies, self.copies_from) = (copies.into(), next)
            }
        }
        self.go_on(core);
    }

    /// Takes the next step, now that the last is done.
    pub(crate) fn go_on(&mut self, core: &mut Core) {
        self.call = None;
        if !self.copies.is_empty() {
            let copies = self.take_copies();
            return self.send(core, Call::RestoreCopies(copies));
        }
        while let [turn, later @ ..] = self.turns {
            if let Some(from) = self.copies_from {
                return core.outputs.push(Output::RecallCopies(*turn, from));
            }
            let due = self.receipts.partition_point(|it| it.turn() <= *turn);
            if due > 0 {
                let receipts = self.receipts.drain(..due.min(RESTORED_MAX)).collect();
                return self.send(core, Call::RestoreRequests(receipts));
            }
            if later.is_empty() && !self.lists.is_empty() {
                let lists = self.take_lists();
                return self.send(core, Call::RestoreLists(lists));
            }
            if let Some(from) = self.receipts_from {
                return core.outputs.push(Output::Recall(from));
            }
            (self.turns, self.copies_from) = (later, self.gives_copies.then_some(0));
            self.receipts_from = self.is_paged.then_some(0);
        }
    }

    /// A page can have a whole storm, and the leader takes each call in one step.
    fn take_copies(&mut self) -> Vec<SealedCopies> {
        let (mut copies, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = self.copies.pop_front_if(|batch| {
            bytes += SealedCopies::bytes_of([&*batch]);
            copies.is_empty() || bytes <= RESTORED_BYTES
        }) {
            copies.push(batch);
        }
        copies
    }

    fn take_lists(&mut self) -> Vec<ListReceipt> {
        let (mut lists, mut requests) = (Vec::new(), 0);
        while requests + LISTED_MAX <= RESTORED_MAX
            && let Some(list) = self.lists.pop_front()
        {
            requests += list.pseudonyms().len().max(1);
            lists.push(list);
        }
        lists
    }

    fn send(&mut self, core: &mut Core, call: Call) {
        let id = core.next_call();
        self.call = Some(id);
        core.send(ToHub::Call(id, call));
    }
}
