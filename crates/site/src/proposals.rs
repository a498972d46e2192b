//! Proposing and approving changes to the federation. The site signs only what it has checked
//! against the decisions that it has verified, and a proposal counts as carried out only once it is
//! among them.

use std::time::Duration;

use tamsin_node::clock;
use tamsin_protocol::governance::{Approval, Attachment, Ballot, Change, OpenProposal};
use tamsin_protocol::{Answer, ConfigChange, Digest, Query, SiteId, TrainingPlan, TrainingPlans};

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
            let joined = match &ballot.proposal.change {
                Change::Invite(invitation) => governance.user_of(&invitation.ticket),
                _ => None,
            };
            Standing {
                id: ballot.proposal.id(governance.origin()),
                ballot: ballot.clone(),
                plan: plan.cloned(),
                missing,
                joined,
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

    /// Proposes `change`, or approves it if it is proposed already.
    pub async fn propose(
        &self,
        change: Change,
        attachment: Attachment,
        lifetime: Duration,
    ) -> Result<Standing, Error> {
        let is_same = |it: &Standing| it.missing.is_some() && it.ballot.proposal.change == change;
        if let Some(open) = self.proposals().await?.into_iter().find(is_same) {
            return self.sign(open).await;
        }
        let (site, origin) = (self.config.id, &self.config.trust.origin);
        let expires_ms = clock::wall_ms() + lifetime.as_millis() as u64;
        let proposal = self
            .with_rules(move |it| (it.governance()).propose(site, change, it.epoch(), expires_ms))
            .await?;
        let id = proposal.id(origin);
        let opening = ConfigChange::propose(proposal, attachment, origin, &self.config.signing_key);
        self.reconfigure(opening).await?;
        self.proposal_after_signing(id).await
    }

    /// Adds this hospital's agreement to an open proposal.
    pub async fn approve(&self, id: Digest) -> Result<Standing, Error> {
        self.sign(self.proposal(id).await?).await
    }

    async fn sign(&self, standing: Standing) -> Result<Standing, Error> {
        let Standing { id, missing, .. } = standing;
        if missing.is_none() {
            return Ok(standing);
        }
        let approval = Approval::sign(id, self.config.id, &self.config.signing_key);
        self.reconfigure(ConfigChange::Approve(id, approval))
            .await?;
        self.proposal_after_signing(id).await
    }

    async fn proposal_after_signing(&self, id: Digest) -> Result<Standing, Error> {
        self.proposal(id).await.map_err(|error| match error {
            Error::NotFound => Error::unavailable("the proposal has lapsed meanwhile"),
            other => other,
        })
    }

    /// Takes back one of this hospital's proposals.
    pub async fn withdraw_proposal(&self, id: Digest) -> Result<(), Error> {
        self.reconfigure(ConfigChange::Withdraw(id)).await
    }

    /// Drops the candidate, which takes nobody else's approval.
    pub async fn abandon(&self) -> Result<Option<Standing>, Error> {
        let candidate = self.with_rules(|it| it.governance().candidate()).await?;
        let Some((training, _)) = candidate else {
            return Ok(None);
        };
        let change = Change::Abandon(training);
        let abandoned = self.propose(change, Attachment::None, PROPOSAL_LIFETIME);
        abandoned.await.map(Some)
    }

    /// The training plans that the hospitals have approved, as last heard.
    pub async fn plans(&self) -> Result<TrainingPlans, Error> {
        let plans = self.with_rules(|rules| rules.plans().cloned()).await?;
        plans.ok_or_else(|| Error::unavailable("this site has yet to hear from a hub"))
    }
}
