//! Proposing and approving changes to the federation. The site signs only what it has checked
//! against the decisions that it has verified, and a proposal counts as carried out only once it is
//! among them.

use std::time::Duration;

use tamsin_node::clock;
use tamsin_protocol::governance::{Approval, Attachment, Ballot, Change, OpenProposal};
use tamsin_protocol::{Answer, ConfigChange, Digest, Query, SiteId, TrainingPlan, TrainingPlans};
use tamsin_site_rules::ClientRequest;

use crate::{Error, Site};

/// How long a proposal waits for approvals, unless it is an invitation with a time of its own.
pub const PROPOSAL_LIFETIME: Duration = Duration::from_secs(14 * 24 * 3600);

/// A proposal, with the signatures that this site has checked.
#[derive(Clone, Debug)]
pub struct Standing {
    /// What approvers sign.
    pub id: Digest,
    /// The proposal, and who agrees.
    pub ballot: Ballot,
    /// The training plan that it names, if that is still known.
    pub plan: Option<TrainingPlan>,
    /// How many more approvals it needs; none once it has been carried out.
    pub missing: Option<usize>,
    /// For an invitation that has been used, the site that joined.
    pub joined: Option<SiteId>,
    /// Whether it is an unused invitation that a removal or a succession has ended.
    pub has_lapsed: bool,
}

/// A proposal that this site is about to sign. Signing is a step of its own, so that the caller can
/// first save who asked for it.
#[derive(Clone, Debug)]
pub struct Unsigned {
    /// The proposal, with the approvals that it has so far.
    pub standing: Standing,
    /// What goes to the hubs with it, if they do not have the proposal yet.
    attachment: Option<Attachment>,
}

impl From<Standing> for Unsigned {
    fn from(standing: Standing) -> Self {
        Self {
            standing,
            attachment: None,
        }
    }
}

impl Site {
    /// The proposals that have been carried out, oldest first, and then those that are open.
    pub async fn proposals(&self) -> Result<Vec<Standing>, Error> {
        let open = match self.ask(Query::Proposals).await? {
            Answer::Proposals(open) => open,
            other => return Err(other.into()),
        };
        let (governance, epoch, plans) = self
            .with_rules(|rules| {
                let plans = rules.plans().cloned();
                (rules.governance().clone(), rules.epoch(), plans)
            })
            .await?;
        let standing = |ballot: &Ballot, attached: Option<&TrainingPlan>, missing| {
            let mut known = plans.iter().flat_map(TrainingPlans::iter).chain(attached);
            let plan = match ballot.proposal.change {
                Change::Train(name) | Change::Switch(name) => known.find(|it| it.name() == name),
                _ => None,
            };
            let ticket = match &ballot.proposal.change {
                Change::Invite(invitation) => Some(&invitation.ticket),
                _ => None,
            };
            let joined = ticket.and_then(|ticket| governance.user_of(ticket));
            Standing {
                id: ballot.proposal.id(governance.origin()),
                ballot: ballot.clone(),
                plan: plan.cloned(),
                missing,
                joined,
                has_lapsed: joined.is_none()
                    && ticket.is_some_and(|ticket| governance.has_lapsed(ticket)),
            }
        };
        let open = open
            .iter()
            .filter_map(|OpenProposal { ballot, attachment }| {
                let attached = match attachment {
                    Attachment::Plan(plan) => Some(plan),
                    _ => None,
                };
                let open = standing(ballot, attached, Some(governance.shortfall(ballot)));
                let objection = governance.objection(&ballot.proposal, epoch, clock::wall_ms());
                let is_sound = attachment.fits(&ballot.proposal.change)
                    && governance.is_genuine(open.id, ballot)
                    && !governance.is_decided(open.id);
                (is_sound && objection.is_none()).then_some(open)
            });
        let decided = governance.decisions().map(|it| standing(it, None, None));
        Ok(decided.chain(open).collect())
    }

    /// One of those.
    pub async fn proposal(&self, id: Digest) -> Result<Standing, Error> {
        let mut all = self.proposals().await?.into_iter();
        all.find(|it| it.id == id).ok_or(Error::NotFound)
    }

    /// A proposal of `change` for this site to sign: the open one, if it is proposed already.
    /// Nothing is signed or sent yet.
    pub async fn prepare_proposal(
        &self,
        change: Change,
        attachment: Attachment,
        lifetime: Duration,
    ) -> Result<Unsigned, Error> {
        let is_same =
            |open: &Standing| open.missing.is_some() && open.ballot.proposal.change == change;
        if let Some(open) = self.proposals().await?.into_iter().find(is_same) {
            return Ok(open.into());
        }
        let now_ms = clock::wall_ms();
        let (site, expires_ms) = (self.config.id, now_ms + lifetime.as_millis() as u64);
        let (proposal, objection, plans) = self
            .with_rules(move |rules| {
                let (governance, epoch) = (rules.governance(), rules.epoch());
                let proposal = governance.propose(site, change, epoch, expires_ms);
                let objection = governance.objection(&proposal, epoch, now_ms);
                (proposal, objection, rules.plans().cloned())
            })
            .await?;
        if let Some(objection) = objection {
            return Err(Error::Invalid(objection.into()));
        }
        let plan = match &attachment {
            Attachment::Plan(plan) => Some(plan.clone()),
            _ => plans.and_then(|plans| plans.candidate),
        };
        let standing = Standing {
            id: proposal.id(&self.config.trust.origin),
            ballot: Ballot {
                proposal,
                approvals: Vec::new(),
            },
            plan,
            missing: Some(1),
            joined: None,
            has_lapsed: false,
        };
        Ok(Unsigned {
            standing,
            attachment: Some(attachment),
        })
    }

    /// Names the decisions and admissions that this site has heard of.
    pub async fn decisions_seen(&self) -> Result<Digest, Error> {
        self.with_rules(|rules| rules.governance().fingerprint())
            .await
    }

    /// Gives this hospital's agreement, and opens the proposal if it is new. If the agreement rests on the
    /// [decisions that were `seen`](Self::decisions_seen), the ledger takes it only while it has no others.
    pub async fn sign(&self, unsigned: Unsigned, seen: Option<Digest>) -> Result<Standing, Error> {
        let Standing { id, ballot, .. } = unsigned.standing;
        let (origin, key) = (&self.config.trust.origin, &self.config.signing_key);
        let change = match unsigned.attachment {
            Some(attachment) => ConfigChange::propose(ballot.proposal, attachment, origin, key),
            None => ConfigChange::Approve(id, Approval::sign(id, self.config.id, key)),
        };
        match seen {
            Some(seen) => {
                self.done(ClientRequest::ReconfigureIf(seen, change))
                    .await?
            }
            None => self.reconfigure(change).await?,
        }
        self.proposal(id).await.map_err(|error| match error {
            Error::NotFound => Error::unavailable("the proposal has lapsed meanwhile"),
            other => other,
        })
    }

    /// Takes back one of this hospital's proposals.
    pub async fn withdraw_proposal(&self, id: Digest) -> Result<(), Error> {
        self.reconfigure(ConfigChange::Withdraw(id)).await
    }

    /// The change that would drop the candidate, if there is one.
    pub async fn abandonment(&self) -> Result<Option<Change>, Error> {
        let candidate = self
            .with_rules(|rules| rules.governance().candidate())
            .await?;
        Ok(candidate.map(|(training, _)| Change::Abandon(training)))
    }

    /// The length of a lease that the hospitals have agreed on. A hub is asked first, since this site may
    /// not have heard of the latest change.
    pub async fn agreed_lease_ms(&self) -> Result<u64, Error> {
        self.ask(Query::Proposals).await?;
        self.with_rules(|rules| rules.lease_ms()).await
    }

    /// The training plans that the hospitals have approved, as last heard.
    pub async fn plans(&self) -> Result<TrainingPlans, Error> {
        let plans = self.with_rules(|rules| rules.plans().cloned()).await?;
        plans.ok_or_else(|| Error::unavailable("this site has yet to hear from a hub"))
    }
}
