//! Judges evidence. Neither the hub that gathered it nor the site that issued it is believed.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use serde::Serialize;
use tamsin_founding::Trust;
use tamsin_protocol::{
    Attestation, Claim, Digest, ErasureRequest, Fact, Finding, Header, LogIndex, Pseudonym,
    Retirement, SiteId, Work,
};
use tamsin_transparency::{verify_consistency, verify_inclusion};

use super::{Attested, Clearing, Dating, Evidence, Holder, Included, Person, Place, Subject, Word};
use crate::Invalid;
use crate::document::key;
use crate::encoding::encode;
use crate::invalid::require;

/// Enough for the snapshots and fences of a storm at hundreds of sites.
const REMEMBERED_MAX: usize = 16_384;

/// Runs a signature check, unless it has lately passed on the same `inputs`, which must be all that
/// it reads. A storm's certificates share their snapshot and their fences, and those signatures are
/// most of the work.
fn once(inputs: impl Serialize, check: impl FnOnce() -> bool) -> bool {
    static PASSED: Mutex<BTreeSet<Digest>> = Mutex::new(BTreeSet::new());
    let passed = || PASSED.lock().unwrap_or_else(PoisonError::into_inner);
    let inputs = Digest::of("tamsin signature check 1", &[&encode(&inputs)]);
    if passed().contains(&inputs) {
        return true;
    }
    let holds = check();
    let mut passed = passed();
    if passed.len() >= REMEMBERED_MAX {
        passed.clear();
    }
    passed.extend(holds.then_some(inputs));
    holds
}

/// What a holder signed: a list, or else its digest.
fn work(retirements: &[Retirement], unlisted: Option<Digest>) -> Result<Work, Invalid> {
    require(
        unlisted.is_none() || retirements.is_empty(),
        Invalid::Uncovered,
    )?;
    Ok(unlisted.map_or_else(|| Work::Listed(retirements.to_vec()), Work::Abridged))
}

impl Evidence {
    pub(super) fn check(&self, issuer: SiteId, trust: &Trust) -> Result<Dating, Invalid> {
        let mut hubs = trust.hubs.iter();
        let hub = hubs.find(|hub| self.head.is_by(hub, &trust.origin));
        let hub = hub.ok_or(Invalid::UnsignedHead)?;
        let end_of_wait = self.end_of_wait.as_ref();
        let is_signed = |steps| {
            let (id, head, supplement) = (self.id, self.head.head, self.supplement.as_ref());
            self.remainder.is_by(
                hub,
                Subject {
                    id,
                    head,
                    steps,
                    supplement,
                    end_of_wait: end_of_wait.map(|entry| entry.header.log_index),
                    further: self.further.as_ref(),
                },
            )
        };
        let first_fence = self
            .first_fence
            .as_ref()
            .map(|entry| entry.header.log_index);
        let dating = if is_signed(Some((self.completion.header.log_index, first_fence))) {
            Dating::ByHub
        } else {
            let claim = "the hub has said when it was complete, and what is left of the person";
            require(
                first_fence.is_none() && is_signed(None),
                Invalid::Unproven(claim),
            )?;
            Dating::ByIssuer
        };

        self.check_person()?;

        let mut holders = self.holders.iter().peekable();
        for (site, identifier, requested) in self.check_rosters(issuer, trust)? {
            let holder =
                holders.next_if(|holder| (holder.site, holder.identifier) == (site, identifier));
            // A roster gains an erased patient only after the ledger has lost entries, and the sites
            // sign the epoch. So a hub cannot pass off a holder that is merely silent as a late one.
            // Nor can it call that holder's work finished without the holder's signature.
            let is_at_work = self.head.head.epoch > 0 && self.has_open_addendum(site, identifier);
            let may_be_late = is_at_work || self.has_late_holder(site, identifier);
            let has_returned = self.head.head.epoch > 0 && self.has_late_holder(site, identifier);
            let is_late = may_be_late && self.has_addendum(site, identifier);
            if holder.is_none() && (is_late || has_returned) {
                continue;
            }
            self.check_holder(holder.ok_or(Invalid::Unattested(site))?, requested, trust)?;
        }
        require(
            holders.next().is_none(),
            Invalid::Unproven("all that attested held the patient"),
        )?;

        match &self.clearing {
            Some(clearing) => {
                self.check_clearing(clearing, trust)?;
                let slots = self
                    .holders
                    .iter()
                    .map(|holder| holder.slot.place.log_index());
                require(
                    slots.max() == Some(clearing.version_place.log_index()),
                    Invalid::Unproven("the version is the first with every holder clean"),
                )?;
            }
            None => require(
                self.holders.is_empty(),
                Invalid::Unproven("a clean version was published"),
            )?,
        }
        self.check_completion()?;
        self.check_supplement()?;
        self.check_other_holders(trust)?;
        self.check_history()?;
        Ok(dating)
    }

    /// That the identifiers are exactly those that the ledger fixed, and each has its request.
    fn check_person(&self) -> Result<(), Invalid> {
        let unproven = || Invalid::Unproven("these are the person's identifiers, and all of them");
        match &self.person {
            None => require(!self.request.linked, unproven())?,
            Some(Person {
                identifiers,
                place,
                requests,
            }) => {
                self.find("the person", &Fact::Person(identifiers.clone()), place)?;
                let others = identifiers
                    .iter()
                    .filter(|&&other| other != self.id)
                    .count();
                let is_whole = others == requests.len() && others + 1 == identifiers.len();
                let follows = place.log_index() >= self.request.place.log_index();
                require(is_whole && follows, unproven())?;
            }
        }
        self.identifiers().try_for_each(|(pseudonym, shown)| {
            let request = ErasureRequest {
                pseudonym,
                accepted_ms: shown.accepted_ms,
                asked: shown.asked,
                linked: shown.linked,
                position: shown.position,
                reviewed: shown.reviewed,
                asked_at: shown.asked_at,
            };
            let fact = Fact::ErasureRequest {
                site: shown.taken_by,
                request,
                restored: shown.restored,
            };
            self.find("the request", &fact, &shown.place)
        })
    }

    /// That each holder besides the request's own has its signature and a fence of its own.
    fn check_other_holders(&self, trust: &Trust) -> Result<(), Invalid> {
        for further in self.further_holders() {
            let mut signed = further.proof.iter().map(|late| &late.holder);
            require(
                signed.all(|it| (it.site, it.identifier) == (further.site, further.identifier)),
                Invalid::Unattested(further.site),
            )?;
        }
        for late in self.other_proofs() {
            self.check_holder(&late.holder, late.owed_since, trust)?;
            self.check_clearing(&late.clearing, trust)?;
            require(
                late.holder.slot.place.log_index() <= late.clearing.version_place.log_index(),
                Invalid::Unproven("a late holder was clean before its fence"),
            )?;
        }
        Ok(())
    }

    /// That each complete addendum has its holder's signature.
    fn check_supplement(&self) -> Result<(), Invalid> {
        let Some(supplement) = &self.supplement else {
            return Ok(());
        };
        // Only a lost ledger can have taken a holder's signature with it.
        let may_lack_proofs = self.head.head.epoch > 0;
        require(
            may_lack_proofs || supplement.reported_times.is_none(),
            Invalid::Unproven("the ledger has lost the entries that had these times"),
        )?;
        for addendum in &supplement.addenda {
            let mut identifiers = addendum.identifiers.iter();
            let is_proven = identifiers.all(|&id| self.has_late_holder(addendum.site, id));
            require(
                is_proven || may_lack_proofs || addendum.completed_ms.is_none(),
                Invalid::Unattested(addendum.site),
            )?;
        }
        let mut holders = self.holders.iter().filter(|it| !it.has_stored_nothing());
        require(
            supplement.outcome == Finding::Erased
                || holders.all(|holder| self.has_addendum(holder.site, holder.identifier)),
            Invalid::Unproven("nobody held the patient"),
        )
    }

    fn check_completion(&self) -> Result<(), Invalid> {
        let log_index = self.completion.header.log_index;
        require(
            self.includes(&self.completion),
            Invalid::NotInLedger("the completion", log_index),
        )?;
        if let Some(entry) = &self.first_fence {
            let missing = Invalid::NotInLedger("the first fence", entry.header.log_index);
            require(self.includes(entry), missing)?;
        }
        if let Some(entry) = &self.end_of_wait {
            let ended = entry.header.log_index;
            let missing = Invalid::NotInLedger("the end of the purge's wait", ended);
            require(self.includes(entry), missing)?;
            require(
                ended <= log_index,
                Invalid::Unproven("it was purged before it was complete"),
            )?;
        }
        let fence = self.clearing.iter().map(|clearing| &clearing.fence_place);
        let attestations = self.holders.iter().map(|holder| &holder.attestation.place);
        let requests = self.identifiers().map(|(_, request)| &request.place);
        let mut steps = fence.chain(attestations).chain(requests);
        require(
            steps.all(|step| step.log_index() <= log_index),
            Invalid::Unproven("it was complete by then"),
        )
    }

    fn includes(&self, Included { header, inclusion }: &Included) -> bool {
        let head = self.head.head;
        let index = header.log_index.checked_sub(1);
        index.is_some_and(|index| {
            verify_inclusion(header.leaf(), index, head.size, head.root, inclusion)
        })
    }

    fn find(&self, what: &'static str, fact: &Fact, place: &Place) -> Result<(), Invalid> {
        let found = place.branch.root(fact.leaf()) == place.entry.header.facts
            && self.includes(&place.entry);
        require(found, Invalid::NotInLedger(what, place.log_index()))
    }

    /// Returns which site held which identifier, and where its erasure was requested. A roster
    /// neither gains nor loses a patient who is erased already, so any roster from after the request
    /// tells. A stay is on no roster, and is held by the hospital that asked to erase it.
    fn check_rosters(
        &self,
        issuer: SiteId,
        trust: &Trust,
    ) -> Result<Vec<(SiteId, Pseudonym, LogIndex)>, Invalid> {
        let (head, header) = (self.head.head, self.last_entry.header);
        let is_last = header.log_index == head.size && self.includes(&self.last_entry);
        require(
            is_last,
            Invalid::NotInLedger("the rosters' root", head.size),
        )?;
        let roots = self.rosters.iter().map(|excerpt| excerpt.word.root());
        let complete = self.rosters.len() == trust.sites.len();
        require(
            complete && Header::rosters_root(roots) == header.rosters,
            Invalid::Rosters,
        )?;

        let mut holders = Vec::new();
        for (site, excerpt) in self.sites() {
            let (key, origin) = (key(trust, site)?, &trust.origin);
            let signed = match excerpt.word {
                Word::Present(commitment) => {
                    once(("present", commitment, head, site, key, origin), || {
                        commitment.is_renewed_by(head, site, key, origin)
                    })
                }
                Word::Silent(_) if site == issuer => return Err(Invalid::AbsentIssuer(issuer)),
                Word::Silent(commitment) => {
                    commitment.is_none_or(|signed| signed.is_by(site, key, origin))
                }
            };
            require(signed, Invalid::Signature(site, "its roster"))?;
            let one_each = excerpt.proofs.len() == self.identifiers().count();
            require(one_each, Invalid::RosterProof(site))?;
            for ((identifier, request), proof) in self.identifiers().zip(&excerpt.proofs) {
                let held = proof.verify(site.0, &identifier.0, excerpt.word.root());
                let has_asked = site == request.asked_at.unwrap_or(request.taken_by);
                let is_listed = held.ok_or(Invalid::RosterProof(site))?;
                let is_holder = if identifier.is_stay() {
                    has_asked
                } else {
                    is_listed
                };
                if is_holder {
                    holders.push((site, identifier, request.place.log_index()));
                }
            }
        }
        Ok(holders)
    }

    fn check_holder(
        &self,
        holder: &Holder,
        requested: LogIndex,
        trust: &Trust,
    ) -> Result<(), Invalid> {
        let (site, slot, retrained) = (holder.site, &holder.slot, &holder.attestation);
        let last = work(&holder.retirements, holder.unlisted)?;
        self.check_attestation(holder, Claim::Retrained, &last, retrained, trust)?;
        if let Some(purge) = &holder.purge {
            let first = work(&purge.retirements, purge.unlisted)?;
            self.check_attestation(holder, Claim::Purged, &first, &purge.attestation, trust)?;
            require(
                purge.attestation.place.log_index() <= retrained.place.log_index(),
                Invalid::Unproven("every holder had purged before it had retrained"),
            )?;
        }

        let (clean_through, contribution) = (slot.clean_through, slot.contribution);
        self.find(
            "a holder's slot",
            &Fact::Slot {
                site,
                clean_through,
                contribution,
            },
            &slot.place,
        )?;
        require(
            clean_through >= requested,
            Invalid::Unproven("every holder's contribution was replaced after the request"),
        )
    }

    fn check_attestation(
        &self,
        &Holder {
            site, identifier, ..
        }: &Holder,
        claim: Claim,
        work: &Work,
        attestation: &Attested,
        trust: &Trust,
    ) -> Result<(), Invalid> {
        let root = (attestation.branch).root(Attestation::leaf(identifier, work.digest()));
        let statement = Attestation::statement(claim, root, attestation.head, site, &trust.origin);
        let signature = attestation.signature;
        let signed = key(trust, site)?.verify_strict(&statement, &signature);
        require(signed.is_ok(), Invalid::Signature(site, "its attestation"))?;
        let fact = Fact::Attestation {
            site,
            root,
            signature,
        };
        self.find("an attestation", &fact, &attestation.place)
    }

    fn check_clearing(&self, clearing: &Clearing, trust: &Trust) -> Result<(), Invalid> {
        let Clearing {
            version,
            ref version_place,
            watermark,
            ref departures,
            ref fence_place,
        } = *clearing;
        self.find(
            "the clean version",
            &Fact::Version { name: version },
            version_place,
        )?;
        let cleared = Some(version_place.log_index());
        self.find(
            "the fence",
            &Fact::Fence {
                watermark,
                departures: departures.clone(),
            },
            fence_place,
        )?;
        require(
            Some(watermark) >= cleared,
            Invalid::Unproven("the fence shuts out every tainted version"),
        )?;
        departures.iter().try_for_each(|departure| {
            let (key, origin) = (key(trust, departure.site)?, &trust.origin);
            let signed = once(("departed", departure, key, origin), || {
                departure.cosigned.is_by(key, origin)
            });
            require(
                signed,
                Invalid::Signature(departure.site, "leaving the tainted versions"),
            )?;
            require(
                departure.cosigned.head.watermark >= watermark,
                Invalid::Unproven("every site reached the fence"),
            )
        })
    }

    fn check_history(&self) -> Result<(), Invalid> {
        let head = self.head.head;
        let mut proven = BTreeSet::new();
        for (site, earlier) in self.earlier_heads() {
            let extends = |proof: &Vec<_>| {
                verify_consistency(earlier.size, earlier.root, head.size, head.root, proof)
            };
            if proven.insert((earlier.size, earlier.root)) {
                require(
                    self.history.get(&earlier.size).is_some_and(extends),
                    Invalid::Fork(site),
                )?;
            }
        }
        require(proven.len() == self.history.len(), Invalid::Uncovered)
    }
}
