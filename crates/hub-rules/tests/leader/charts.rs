//! Charts that assert their numbers, and whom an erasure crosses to.

use tamsin_protocol::*;

use crate::budgets::{erase_all, link_widely};
use crate::copies::with_two_away;
use crate::doubts::recovered_without_the_holder;
use crate::links::{add, by_somebody, linked, withdraw};
use crate::script::*;
use crate::unsourced_links::link;

/// Numbers below 10 name a person, and [`POLICY`] does not. A chart's tens are its hospital.
const POLICY: u8 = 99;
/// A chart that states no year of birth.
pub const UNSTATED: u8 = 0;

pub fn id(number: u8) -> Pseudonym {
    Pseudonym([100 + number; 16])
}

pub fn assertion(chart: u8, born: u8, numbers: &[u8], relation: Relation) -> Assertion {
    let date = |number| (born != UNSTATED).then_some(Tag([number, born, 0, 0, 0, 0]));
    let asserted = |number, relation| Asserted {
        identifier: Identifier {
            pseudonym: id(number),
            system: Tag([number / 10; 6]),
        },
        relation,
        traits: Traits([None, date(number), date(number), None, None]),
        names_person: number != POLICY,
        is_local: (10..POLICY).contains(&number),
    };
    Assertion {
        chart: asserted(chart, Relation::Own),
        others: numbers
            .iter()
            .map(|&number| asserted(number, relation))
            .collect(),
        updated_s: None,
    }
}

impl Script {
    pub fn send_chart(&mut self, assertion: Assertion, is_limited: bool) -> Linked {
        let hospital = (assertion.chart.identifier.pseudonym.0[0] - 100) / 10;
        let change = LinkChange::new(Tag::default(), LinkAction::Assert(vec![assertion]));
        linked(self.call(
            hospital.into(),
            Call::Link(LinkChange {
                is_limited,
                ..change
            }),
        ))
    }

    pub fn chart(&mut self, chart: u8, born: u8, numbers: &[u8]) -> Linked {
        self.send_chart(assertion(chart, born, numbers, Relation::Number), false)
    }

    /// Sends a version of any chart from `site`. Returns how many of its drafts the sender may approve
    /// unseen, and how many need an officer.
    pub fn version(&mut self, site: u8, updated_s: u32, chart: Assertion) -> (usize, usize) {
        let updated_s = Some(updated_s);
        let action = LinkAction::Assert(vec![Assertion { updated_s, ..chart }]);
        let reply = linked(self.call(site.into(), by_somebody(action)));
        (reply.waiting.len(), reply.doubtful.len())
    }

    /// The charts that are erased, and the identifiers that wait in drafts.
    pub fn fates(&self) -> [Vec<u8>; 2] {
        let drafts = (1..=3).flat_map(|site| self.hub.state().waiting_links(SiteId(site)));
        let waiting = Vec::from_iter(drafts.map(|each| each.waiting().pseudonym));
        [
            (10..40)
                .filter(|&chart| self.status(id(chart)).is_some())
                .collect(),
            (0..=POLICY)
                .filter(|&number| waiting.contains(&id(number)))
                .collect(),
        ]
    }

    pub fn draft_of(&self, waiting: u8) -> PatientLink {
        let mut drafts = self.hub.state().waiting_links(SiteId(1)).into_iter();
        drafts
            .find(|each| each.waiting().pseudonym == id(waiting))
            .unwrap()
            .link
    }

    pub fn cancel_draft_of(&mut self, waiting: u8) {
        let links = self
            .hub
            .state()
            .links_of_draft(self.draft_of(waiting).position);
        linked(self.call(1, by_somebody(LinkAction::Cancel(links))));
    }

    pub fn approve_draft_of(&mut self, waiting: u8) {
        let order = ErasureOrder {
            approves: Some(Box::new(self.draft_of(waiting))),
            ..id(waiting).into()
        };
        self.call(1, Call::Erase(vec![order]));
    }

    #[track_caller]
    pub fn check_erasing(&mut self, asked: u8, erased: &[u8], drafts: &[u8]) {
        self.call(1, Call::erase([id(asked)]));
        assert_eq!(self.fates(), [erased, drafts]);
    }
}

/// Each chart comes with its year of birth and its numbers.
pub fn with_charts(charts: &[(u8, u8, &[u8])]) -> Script {
    let mut script = Script::founded(3);
    for &(chart, born, numbers) in charts {
        script.chart(chart, born, numbers);
        script.enrol((chart / 10).into(), id(chart));
    }
    script
}

const MISTYPED: [(u8, u8, &[u8]); 3] = [(10, 50, &[1]), (20, 90, &[1, 2]), (30, 50, &[1])];

#[test]
fn a_number_reaches_its_carriers_only_if_all_of_them_agree() {
    with_charts(&MISTYPED).check_erasing(10, &[10], &[20, 30]);
    with_charts(&MISTYPED).check_erasing(1, &[], &[10, 20, 30]);
    for asked in [10, 30, 1] {
        let mut script = with_charts(&[MISTYPED[0], MISTYPED[2]]);
        script.check_erasing(asked, &[10, 30], &[]);
        assert_eq!(script.status(id(1)).is_some(), asked == 1);
    }
}

#[test]
fn a_number_reaches_one_hop() {
    let chain = [(10, 50, &[1][..]), (20, 50, &[1, 2]), (30, 50, &[2])];
    with_charts(&chain).check_erasing(10, &[10, 20], &[30]);
    with_charts(&chain).check_erasing(1, &[10, 20], &[30]);
    with_charts(&chain).check_erasing(20, &[10, 20, 30], &[]);
}

#[test]
fn two_charts_of_one_hospital_need_a_merge_or_a_link() {
    let charts = [(10, 50, &[1][..]), (11, 50, &[1])];
    with_charts(&charts).check_erasing(10, &[10], &[11]);
    let mut merged = with_charts(&charts);
    merged.send_chart(assertion(11, 50, &[10], Relation::Merged), false);
    merged.check_erasing(1, &[10, 11], &[]);
    let mut joined = with_charts(&charts);
    joined.call(1, link([10, 11]));
    joined.check_erasing(1, &[10, 11], &[]);
}

#[test]
fn a_number_that_names_no_person_finds_only_a_chart_that_has_it_alone() {
    let twins = [(10, 50, &[POLICY][..]), (20, 50, &[POLICY])];
    with_charts(&twins).check_erasing(10, &[10], &[20]);
    with_charts(&twins).check_erasing(POLICY, &[], &[10, 20]);
    with_charts(&twins[..1]).check_erasing(POLICY, &[10], &[]);
}

#[test]
fn a_chart_without_traits_joins_no_two_who_may_differ() {
    let charts = [(10, 50, &[1][..]), (20, UNSTATED, &[1, 2]), (30, 90, &[2])];
    with_charts(&charts[..2]).check_erasing(20, &[20], &[10]);
    with_charts(&charts).check_erasing(10, &[10], &[20]);
    with_charts(&charts).check_erasing(20, &[20], &[10, 30]);
}

#[test]
fn her_second_chart_without_traits_leads_to_no_stranger_whom_her_first_contradicts() {
    let charts = [(10, 50, &[1][..]), (11, UNSTATED, &[1]), (20, 90, &[1])];
    with_charts(&charts).check_erasing(11, &[11], &[10, 20]);
    let mut script = with_charts(&charts);
    script.check_erasing(10, &[10], &[11, 20]);
    script.cancel_draft_of(20);
    assert_eq!(script.hub.state().set_aside_at(SiteId(2)), []);
    script.approve_draft_of(11);
    assert_eq!(script.fates(), [vec![10, 11], vec![]]);
}

#[test]
fn an_approved_chart_without_traits_joins_no_two_who_may_differ() {
    let mut script = with_charts(&[(10, 50, &[1]), (11, UNSTATED, &[1, 2]), (20, 90, &[2])]);
    script.check_erasing(10, &[10], &[11]);
    script.approve_draft_of(11);
    assert_eq!(script.fates(), [vec![10, 11], vec![20]]);
}

#[test]
fn a_carrier_whose_link_was_withdrawn_gets_a_draft_and_stays_parted() {
    for is_limited in [false, true] {
        let mut script = with_charts(&[(10, 50, &[1]), (20, 50, &[1])]);
        let both = [id(10), id(20)];
        for call in [add(&[&both]), withdraw(&both)] {
            let Call::Link(change) = call else {
                unreachable!();
            };
            linked(script.call(
                3,
                Call::Link(LinkChange {
                    is_limited,
                    ..change
                }),
            ));
        }
        script.check_erasing(10, &[10], &[20]);
        assert_eq!(linked(script.call(3, add(&[&both]))).withdrawn, [0]);
        assert_eq!(script.hub.state().set_aside_at(SiteId(2)), [id(20)]);
        assert_eq!(script.status(id(10)).unwrap().drafts.len(), 1);
        script.approve_draft_of(20);
        assert_eq!(script.fates(), [vec![10, 20], vec![]]);
    }
}

#[test]
fn a_merge_by_a_mistyped_number_erases_no_stranger() {
    for (asked, other) in [(10, 20), (20, 10)] {
        let mut script = with_charts(&MISTYPED[..1]);
        script.send_chart(assertion(20, 90, &[1], Relation::Merged), false);
        script.check_erasing(asked, &[asked], &[other]);
    }
}

#[test]
fn records_under_a_contested_number_wait_and_so_do_its_carriers() {
    let mut script = with_charts(&MISTYPED);
    script.enrol(1, id(1));
    script.check_erasing(10, &[10], &[1, 20, 30]);
    let aside = [1, 2, 3].map(|site| script.hub.state().set_aside_at(SiteId(site)));
    assert_eq!(aside, [vec![id(1)], vec![id(20)], vec![id(30)]]);
}

#[test]
fn a_number_that_vanishes_leaves_a_draft_and_an_older_export_cannot_bring_it_back() {
    let mut script = with_charts(&MISTYPED[..1]);
    script.pass(3_000, &[1, 2, 3]);
    for (updated_s, numbers) in [(1, &[1][..]), (2, &[]), (1, &[1])] {
        let updated_s = Some(updated_s);
        script.send_chart(
            Assertion {
                updated_s,
                ..assertion(20, 50, numbers, Relation::Number)
            },
            false,
        );
    }
    script.check_erasing(1, &[10], &[20]);
}

#[test]
fn a_withdrawn_number_stays_withdrawn() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 50, &[1])]);
    script.call(2, withdraw(&[id(20), id(1)]));
    assert_eq!(script.chart(20, 50, &[1]).withdrawn, [0]);
    script.check_erasing(10, &[10], &[]);
}

#[test]
fn a_feeds_chart_does_not_join_two_other_hospitals_charts() {
    let mut script = with_charts(&[(10, UNSTATED, &[1]), (30, UNSTATED, &[2])]);
    script.send_chart(assertion(20, UNSTATED, &[1, 2], Relation::Number), true);
    script.check_erasing(1, &[10, 20], &[30]);
}

#[test]
fn a_cancelled_draft_opens_again_when_the_numbers_real_owner_asks() {
    let mut script = with_charts(&[(20, 90, &[1])]);
    script.check_erasing(20, &[20], &[]);
    let draft = script.chart(10, 50, &[1, 3]).doubtful[0].link.position;
    let cancel = LinkAction::Cancel(script.hub.state().links_of_draft(draft));
    script.call(1, Call::Link(LinkChange::new(Tag::default(), cancel)));
    assert_eq!(script.chart(10, 50, &[1, 3]), Linked::default());
    script.check_erasing(1, &[20], &[10]);
    script.check_erasing(3, &[10, 20], &[]);
}

#[test]
fn what_charts_assert_survives_a_lost_ledger() {
    for was_erased in [false, true] {
        let mut lost = with_charts(&[
            (10, 50, &[1]),
            (20, 90, &[1]),
            (30, 50, &[1]),
            (31, 50, &[1]),
        ]);
        lost.chart(31, 50, &[]);
        if was_erased {
            lost.call(1, Call::erase([id(10)]));
        }
        let mut script = Script::founded(3);
        script.pass(1_000, &[1, 2, 3]);
        script.call(2, Call::RestoreRequests(lost.receipts(2)));
        script.check_erasing(10, &[10], &[20, 30, 31]);
    }
}

#[test]
fn an_erasure_crosses_between_matching_charts_that_feeds_have_sent() {
    let mut script = Script::founded(3);
    for (chart, own) in [(10, 2), (20, 3), (30, 4)] {
        script.send_chart(assertion(chart, 50, &[1, own], Relation::Number), true);
        script.enrol((chart / 10).into(), id(chart));
    }
    script.check_erasing(10, &[10, 20, 30], &[]);
}

#[test]
fn a_carrier_that_was_parted_from_a_stranger_is_asked_about_when_its_own_patient_is_erased() {
    let mut script = with_charts(&MISTYPED);
    script.check_erasing(20, &[20], &[10, 30]);
    script.cancel_draft_of(10);
    script.cancel_draft_of(30);
    script.check_erasing(10, &[10, 20], &[30]);
}

#[test]
fn a_drafted_chart_that_is_asked_for_is_not_made_one_person_with_the_erased_chart() {
    let mut script = with_charts(&MISTYPED[..2]);
    script.check_erasing(10, &[10], &[20]);
    script.call(1, Call::erase([id(20)]));
    let state = script.hub.state();
    let person = Vec::from_iter(state.erasures().members(id(20)).map(|(member, _)| member));
    assert!(person == [id(20)], "{person:?}");
}

#[test]
fn approving_a_charts_draft_gives_an_addendum_to_an_erasure_that_found_nobody() {
    // The first request leaves a draft between two charts, and the second one of a chart and a number.
    for asked in [10, 1] {
        let mut script = with_charts(&[]);
        script.chart(20, 90, &[1]);
        script.chart(10, 50, &[1]);
        script.call(1, Call::erase([id(asked)]));
        script.enrol(2, id(20));
        script.pass(3 * LEASE_MS, &[1, 2, 3]);
        let outcome = script.status(id(asked)).unwrap().outcome;
        assert_eq!(outcome, Some(Finding::NotFound));
        script.approve_draft_of(20);
        let addenda = script.status(id(asked)).unwrap().addenda;
        let sites = Vec::from_iter(addenda.iter().map(|addendum| addendum.site));
        assert_eq!(sites, [SiteId(2)]);
    }
}

#[test]
fn an_approved_charts_erasure_gets_an_addendum_when_another_chart_of_its_patient_is_approved() {
    for asked in [10, 1] {
        let mut script = with_charts(&[]);
        script.chart(10, 50, &[1]);
        script.call(1, Call::erase([id(asked)]));
        script.chart(20, 50, &[1]);
        script.approve_draft_of(20);
        script.pass(3 * LEASE_MS, &[1, 2, 3]);
        assert_eq!(script.status(id(20)).unwrap().stage, Stage::Complete);
        script.chart(30, 50, &[1]);
        script.enrol(3, id(30));
        script.approve_draft_of(30);
        for erased in [asked, 20] {
            let addenda = script.status(id(erased)).unwrap().addenda;
            let sites = Vec::from_iter(addenda.iter().map(|addendum| addendum.site));
            assert_eq!(sites, [SiteId(3)], "{erased} after a request for {asked}");
        }
    }
}

#[test]
fn a_repeat_elsewhere_opens_no_cancelled_draft_of_a_chart_that_came_after_the_request() {
    let mut script = with_charts(&[]);
    let ask = |script: &mut Script, site, case| {
        let mut order = ErasureOrder::from(id(1));
        order.occasion.case = Some(Tag([case; 6]));
        script.call(site, Call::Erase(vec![order]));
        script.fates()
    };
    ask(&mut script, 1, 1);
    ask(&mut script, 1, 2);
    script.chart(20, 90, &[1]);
    script.cancel_draft_of(20);
    assert_eq!([1, 2].map(|case| ask(&mut script, 2, case)), [[[], []]; 2]);
    assert_eq!(ask(&mut script, 2, 3), [vec![], vec![20]]);
}

/// The list names a chart, and then the number that is linked to it. Another patient's chart has that too.
#[test]
fn a_later_step_of_a_list_follows_no_merge_and_undoes_no_decision_from_after_its_first() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
    script.call(1, add(&[&[id(10), id(1)]]));
    for relation in [Relation::Merged, Relation::Former] {
        script.send_chart(assertion(10, 50, &[11], relation), false);
    }
    let mut orders = [10, 1].map(|it| ErasureOrder::from(id(it)));
    InList::join(&mut orders);
    script.call(1, Call::Erase(orders[..1].to_vec()));
    script.cancel_draft_of(20);
    script.send_chart(assertion(10, 50, &[11], Relation::Merged), false);
    // The first reply was lost.
    script.call(1, Call::Erase(orders.to_vec()));
    assert_eq!(script.fates(), [[10], [11]]);
}

#[test]
fn a_number_stays_contested_when_its_carriers_drafts_are_cancelled() {
    let mut script = with_charts(&MISTYPED);
    script.check_erasing(20, &[20], &[10, 30]);
    for waiting in [10, 30] {
        script.cancel_draft_of(waiting);
    }
    script.check_erasing(1, &[20], &[10, 30]);
}

#[test]
fn the_drafts_of_a_spared_number_survive_a_lost_ledger() {
    let mut lost = with_charts(&MISTYPED[..2]);
    lost.check_erasing(10, &[10], &[20]);
    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    script.call(1, Call::RestoreRequests(lost.receipts(1)));
    assert_eq!(script.fates(), [vec![10], vec![20]]);
}

#[test]
fn a_chart_that_comes_with_an_erased_charts_number_gets_one_draft_that_only_an_officer_decides() {
    for born in [50, 70] {
        let mut script = with_charts(&MISTYPED[..2]);
        script.check_erasing(10, &[10], &[20]);
        for _ in 0..2 {
            let reply = script.chart(30, born, &[1]);
            assert_eq!((reply.waiting.len(), reply.doubtful.len()), (0, 1));
        }
        assert_eq!(script.status(id(10)).unwrap().drafts.len(), 2);
        script.cancel_draft_of(30);
        assert_eq!(script.chart(30, born, &[1]), Linked::default());
        assert_eq!(script.fates(), [[10], [20]]);
    }
}

#[test]
fn a_number_that_an_erased_chart_gains_gives_its_carriers_drafts() {
    let mut script = with_charts(&[(10, 50, &[]), (20, 90, &[1])]);
    script.check_erasing(10, &[10], &[]);
    script.chart(10, 50, &[1]);
    assert_eq!(script.fates(), [vec![10], vec![20]]);
}

#[test]
fn a_chart_that_came_while_the_erasure_was_lost_gets_a_draft_when_that_returns() {
    let mut lost = with_charts(&MISTYPED[..2]);
    lost.check_erasing(10, &[10], &[20]);
    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    script.chart(30, 50, &[1]);
    script.call(1, Call::RestoreRequests(lost.receipts(1)));
    assert_eq!(script.fates(), [vec![10], vec![20, 30]]);
}

#[test]
fn every_carrier_of_a_placeholder_gets_a_draft_and_only_a_likely_match_a_second() {
    let mut script = with_charts(&[(10, 50, &[1]), (11, 60, &[1]), (30, 60, &[1])]);
    for serial in 0..CARRIERS_MAX {
        let mut stranger = assertion(20, 90, &[1], Relation::Number);
        stranger.chart.identifier.pseudonym.0[1] = serial as u8;
        script.send_chart(stranger, false);
    }
    let drafts_of = |script: &Script, erased| {
        let drafts = script.hub.state().waiting_links(SiteId(1)).into_iter();
        drafts.filter(|draft| draft.erased == id(erased)).count()
    };
    script.check_erasing(10, &[10], &[11, 30]);
    assert_eq!(drafts_of(&script, 10), CARRIERS_MAX + 2);
    script.check_erasing(11, &[10, 11], &[30]);
    assert_eq!(drafts_of(&script, 11), 1);
}

#[test]
fn the_preview_of_a_drafted_chart_names_its_draft_and_counts_no_stranger() {
    for (charts, identifiers) in [(&MISTYPED[..2], 1), (&MISTYPED[..], 1)] {
        let mut script = with_charts(charts);
        script.call(1, Call::erase([id(10)]));
        let preview = script.hub.state().previews(&[id(20)]).remove(0);
        assert_eq!((preview.identifiers, preview.holders), (identifiers, 1));
        assert!(preview.drafts.contains(&script.draft_of(20).position));
        script.call(1, Call::erase([id(20)]));
        assert_eq!(script.status(id(20)).unwrap().identifiers, identifiers);
    }
}

#[test]
fn the_records_of_an_erased_stranger_with_the_same_number_do_not_count_as_found() {
    let mut script = with_charts(&MISTYPED[..1]);
    script.chart(20, 90, &[1]);
    script.call(1, Call::erase([id(10)]));
    let purge = Attested {
        pseudonyms: vec![id(10)],
        work: Work::Listed(vec![]),
    };
    script.say(1, script.attestation(1, vec![purge]));
    script.call(1, Call::erase([id(20)]));
    let found = [10, 20].map(|chart| script.hub.state().remainder(id(chart)).found);
    assert_eq!(found, [true, false]);
}

#[test]
fn a_request_that_returns_alone_crosses_the_number_that_an_earlier_erasure_crossed() {
    let mut lost = with_two_away(&Script::founded(5));
    lost.chart(10, 50, &[1]);
    lost.chart(20, 50, &[1]);
    lost.call(HOLDER, Call::erase([id(10)]));
    lost.call(BYSTANDER, Call::erase([id(20)]));
    let script = recovered_without_the_holder(&lost);
    assert_eq!(script.fates(), [vec![10, 20], vec![]]);
}

#[test]
fn a_request_that_is_held_back_follows_no_question_about_a_chart_that_it_has_yet_to_erase() {
    let mut script = with_two_away(&Script::founded(5));
    script.chart(10, 50, &[1]);
    script.chart(20, 50, &[1, 2]);
    script.chart(11, 90, &[2]);
    script.check_erasing(10, &[10], &[]);
    script.check_erasing(20, &[10, 20], &[11]);
    assert_eq!(script.hub.state().held_back(&[id(11)]), []);
}

#[test]
fn a_merge_by_a_shared_number_reaches_no_chart_that_may_contradict_it() {
    for (asked, waiting) in [(10, 1), (20, 10)] {
        let mut script = with_charts(&[(20, 90, &[])]);
        script.call(2, add(&[&[id(20), id(1)]]));
        script.send_chart(assertion(10, 50, &[1], Relation::Merged), false);
        script.check_erasing(asked, &[asked], &[waiting]);
    }
}

#[test]
fn a_merge_by_a_hospitals_own_id_is_followed_whatever_the_charts_state() {
    // The duplicate is named by its id, and then by its record number.
    for (named_by, asked) in [(11, 10), (11, 11), (12, 10), (12, 11), (12, 12)] {
        let mut script = with_charts(&[(11, 90, &[12])]);
        script.send_chart(assertion(10, 50, &[named_by], Relation::Merged), false);
        script.check_erasing(asked, &[10, 11, 12], &[]);
    }
}

#[test]
fn a_record_number_joins_its_charts_only_if_they_are_merged() {
    let charts = [(10, 50, &[12][..]), (11, 50, &[12])];
    with_charts(&charts).check_erasing(10, &[10], &[11]);
    with_charts(&charts).check_erasing(12, &[12], &[10, 11]);
    let mut merged = with_charts(&charts);
    let mut survivor = assertion(10, 50, &[11, 12], Relation::Number);
    survivor.others[0].relation = Relation::Merged;
    merged.send_chart(survivor, false);
    merged.check_erasing(10, &[10, 11, 12], &[]);
}

#[test]
fn a_new_request_for_a_number_opens_the_cancelled_drafts_of_its_carriers_and_a_repeat_does_not() {
    let mut script = with_charts(&[(10, 50, &[1])]);
    script.check_erasing(1, &[10], &[]);
    script.chart(20, 90, &[1]);
    let ask = |script: &mut Script, site, case, is_repeat| {
        let case = Some(Tag([case; 6]));
        let occasion = Occasion {
            case,
            is_repeat,
            list: None,
        };
        script.call(
            site,
            Call::Erase(vec![ErasureOrder {
                occasion,
                ..id(1).into()
            }]),
        );
        script.fates()
    };
    for case in 0..3 {
        script.cancel_draft_of(20);
        // The first case is known only to its site, and the later ones to the ledger.
        assert_eq!(ask(&mut script, 2, case, case == 0), [vec![10], vec![]]);
        assert_eq!(ask(&mut script, 1, case + 1, false), [[10], [20]]);
        assert_eq!(script.status(id(1)).unwrap().drafts.len(), 1);
    }
}

#[test]
fn a_list_erases_what_the_previews_of_its_ids_showed_in_either_order() {
    let lost_number = [(10, 90, &[1][..]), (20, 50, &[1]), (10, 90, &[])];
    let contested = [(10, 50, &[1][..]), (11, 90, &[1])];
    let chain = [(10, 50, &[1][..]), (20, 50, &[1, 2]), (11, 50, &[2])];
    let wider_chain = [(10, 50, &[1][..]), (20, 50, &[1, 2]), (30, 50, &[2])];
    let cases = [
        (&lost_number[..], [10, 1]),
        (&contested, [10, 11]),
        (&chain, [10, 20]),
        (&wider_chain, [10, 20]),
    ];
    for (charts, [one, other]) in cases {
        let orders = [[one, other].map(id), [other, one].map(id)];
        // Between them may stand so many linked patients that the list takes two steps.
        for (asked, between) in itertools::iproduct!(orders, [0, 12]) {
            let mut script = Script::founded(3);
            let between = link_widely(&mut script, between);
            for &(chart, born, numbers) in charts {
                script.chart(chart, born, numbers);
            }
            let previews = script.hub.state().previews(&asked);
            let linked = previews.iter().flat_map(|preview| &preview.linked);
            let shown = Vec::from_iter(linked.map(|(each, _)| each.pseudonym).chain(asked));
            let calls = erase_all(
                &mut script,
                1,
                [&asked[..1], &between, &asked[1..]].concat(),
            );
            assert_eq!(calls > 1, !between.is_empty());
            for number in 0..40 {
                let is_erased = script.status(id(number)).is_some();
                assert_eq!(
                    is_erased,
                    shown.contains(&id(number)),
                    "{number} of {charts:?}"
                );
            }
        }
    }
}
