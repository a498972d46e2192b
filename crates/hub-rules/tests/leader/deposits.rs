//! A site's deposits form one chain, whatever becomes of the replies.

use tamsin_protocol::trail::{Deposit, Deposited, TrailPrefix};
use tamsin_protocol::*;

use crate::script::*;

fn deposit(after: Deposited, last_id: i64, byte: u8) -> Call {
    Call::Deposit(Deposit {
        after,
        prefix: TrailPrefix { last_id, digest: 1 },
        piece: vec![byte; 100].into(),
    })
}

fn deposited(script: &Script) -> Deposited {
    script.hub.state().member(SiteId(HOLDER)).unwrap().deposited
}

#[test]
fn a_successor_answers_a_deposit_that_its_predecessor_has_written() {
    let mut first = Script::founded(3);
    let call = deposit(Deposited::default(), 1, 1);
    first.call(HOLDER, call.clone());
    let mut second = first.successor();
    second.stalled.extend(1..=3);
    second.bookmarks.clear();
    (1..=3).for_each(|site| second.hello(site, 0, None));
    assert_eq!(second.call(HOLDER, call.clone()), None, "no keeper has it");

    let mut second = first.successor();
    (1..=3).for_each(|site| second.hello(site, 0, None));
    let answer = Reply::Answer(Answer::Deposited(deposited(&first)));
    assert_eq!(second.call(HOLDER, call), Some(answer));
    assert_eq!(deposited(&second), deposited(&first));
}

#[test]
fn any_other_deposit_that_does_not_follow_the_last_is_refused() {
    let (mut script, start) = (Script::founded(3), Deposited::default());
    let is_refused = |script: &mut Script, call| {
        matches!(script.call(HOLDER, call), Some(Reply::Unavailable(_)))
    };
    assert!(!is_refused(&mut script, deposit(start, 1, 1)));
    assert!(is_refused(&mut script, deposit(start, 1, 2)));
    assert!(is_refused(&mut script, deposit(start, 2, 1)));
    let next = deposit(deposited(&script), 2, 3);
    assert!(!is_refused(&mut script, next));
    assert!(is_refused(&mut script, deposit(start, 1, 1)));
}
