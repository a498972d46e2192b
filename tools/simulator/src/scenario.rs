//! The shape of one simulation. Each seed turns a different mix of faults on and the rest off,
//! because a little of everything in every run would hide the bugs that need a lot of one thing.

use std::num::NonZeroU16;
use std::sync::LazyLock;

use ed25519_dalek::{Signature, SignatureError, SigningKey, VerifyingKey};
use tamsin_protocol::sealing::{Identity, Key, WrappedKey};
use tamsin_protocol::{Genesis, Layout, Millis, ModelSpec, Signer, TrainingPlan};

use crate::Fault;
use crate::dice::Dice;
use crate::leases::LEASES_SEEDS;
use crate::reprieves::REPRIEVES_SEEDS;
use crate::stays::STAYS_SEEDS;

const SITES_MAX: usize = 12;
/// The seeds from this one on aim their faults at the keepers.
pub const FIRST_KEEPERS_SEED: u64 = 100_000_000;
/// The seeds from this one on have charts with typing errors and shared numbers instead.
pub const FIRST_CHARTS_SEED: u64 = 200_000_000;
/// The seeds from this one on repeat the scenarios from seed 0 on, with covers collected from the hubs
/// that do not lead.
pub const FIRST_SHELVES_SEED: u64 = 10_000_000_000;
pub(crate) const ORIGIN: &str = "simulation";

/// What is simulated. Times are the longest of their kind; each instance is drawn at random.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides every event.
    pub seed: u64,
    /// How many hubs.
    pub hubs: usize,
    /// How many sites.
    pub sites: usize,
    /// How many of them are founders. The others join in turn.
    pub founders: usize,
    /// How many patients. The fewer, the more often a load and an erasure meet.
    pub patients: u64,
    /// The length of a lease.
    pub lease_ms: Millis,
    /// How long clients and faults go on.
    pub duration_ms: Millis,
    /// The time between two clients' requests.
    pub request_gap_ms: Millis,
    /// Whether operators change model specs and remove hospitals.
    pub reconfigures: bool,
    /// How many hospitals must agree to that, or to a newcomer: a majority in every fifth seed, and
    /// otherwise one, with which far more changes race with each other and with rollbacks.
    pub approvals: Option<NonZeroU16>,
    /// Whether clients link identifiers: in every second run of ten thousand seeds.
    pub links: bool,
    /// Whether hospitals assert their charts' numbers, in place of sending links.
    pub charts: bool,
    /// Whether removed hospitals try to do more than attest.
    pub hostile: bool,
    /// A message's time on the network, or to or from the ledger.
    pub latency_ms: Millis,
    /// Whether some messages and entries are long on their way, so that leases overtake them. No
    /// seed has this by itself.
    pub narrow: bool,
    /// Whether many requests are lists, in any order and with patients named twice. No seed has this by itself.
    pub lists: bool,
    /// Whether a few patients fill a step of the leader. No seed has this by itself.
    pub tight: bool,
    /// Whether every version lists its covers, as only a large federation's would.
    pub lists_covers: bool,
    /// A disk write or a prediction.
    pub brief_work_ms: Millis,
    /// A retrain.
    pub training_ms: Millis,
    /// How far a clock's rate may be off, in thousandths. The protocol allows for 25.
    pub drift_permille: u64,
    /// The kinds of fault that may strike.
    pub faults: Vec<Fault>,
    /// The time between two faults.
    pub fault_gap_ms: Millis,
    /// How long a fault lasts.
    pub fault_ms: Millis,
    /// Whether a site that has begun to serve must never stop.
    pub always_serving: bool,
    /// For how long members serve while retraining under each of the three plans, if ever.
    pub serve_while_retraining_ms: Option<[Millis; 3]>,
}

impl Scenario {
    /// The scenario that a seed stands for.
    pub fn of(seed: u64) -> Self {
        if let Some(plain) = seed.checked_sub(FIRST_SHELVES_SEED) {
            return Self {
                lists_covers: true,
                ..Self::of(plain % FIRST_SHELVES_SEED)
            };
        }
        if LEASES_SEEDS.contains(&seed) {
            return Self::about_leases(seed);
        } else if REPRIEVES_SEEDS.contains(&seed) {
            return Self::about_reprieves(seed);
        }
        if STAYS_SEEDS.contains(&seed) {
            return Self::about_stays(seed);
        }
        let mut dice = Dice::new(seed, 0);
        let sites = dice.pick(&[1, 2, 2, 3, 3, 4, 5]);
        let scenario = Self {
            seed,
            hubs: dice.pick(&[1, 3, 3, 3, 5]),
            sites,
            founders: if dice.one_in(4) {
                1 + dice.index(sites)
            } else {
                sites
            },
            patients: dice.pick(&[8, 24, 64]),
            lease_ms: dice.pick(&[1_000, 2_000, 5_000]),
            duration_ms: dice.pick(&[10_000, 15_000, 25_000]),
            request_gap_ms: dice.pick(&[400, 1_000, 2_000]),
            reconfigures: dice.one_in(4),
            approvals: (seed % 5 != 3).then_some(NonZeroU16::MIN),
            links: seed / 10_000 % 2 == 1 && seed < FIRST_CHARTS_SEED,
            charts: seed >= FIRST_CHARTS_SEED,
            hostile: dice.one_in(2),
            latency_ms: dice.pick(&[2, 40, 150]),
            narrow: false,
            lists: false,
            tight: false,
            lists_covers: false,
            brief_work_ms: dice.pick(&[2, 50, 1_500]),
            training_ms: dice.pick(&[10, 500, 3_000, 14_000]),
            drift_permille: 25,
            faults: Fault::MIXABLE
                .into_iter()
                .filter(|_| dice.one_in(2))
                .collect(),
            fault_gap_ms: dice.pick(&[1_000, 4_000, 10_000]),
            fault_ms: dice.pick(&[1_000, 6_000, 12_000]),
            always_serving: false,
            serve_while_retraining_ms: None,
        };
        let scenario = match scenario.charts {
            true => Self {
                patients: 64,
                request_gap_ms: 400,
                ..scenario
            },
            false => scenario,
        };
        if (FIRST_KEEPERS_SEED..FIRST_CHARTS_SEED).contains(&seed) {
            scenario.striking_keepers(&mut dice)
        } else if dice.one_in(16) {
            scenario.losing_a_minority()
        } else if dice.one_in(16) {
            scenario.rolling_back().with_wrong_clocks()
        } else if dice.one_in(8) {
            scenario.recovering_short_handed().with_wrong_clocks()
        } else {
            scenario
        }
    }

    /// Mostly more hospitals than keepers, for long enough that keepers are replaced.
    fn striking_keepers(mut self, dice: &mut Dice) -> Self {
        let sites = dice.pick(&[3, 4, 5, 7, 8, 8, 9, 10, SITES_MAX]);
        self.faults.retain(|_| dice.one_in(2));
        self.faults.extend([Fault::StrikeKeepers; 2]);
        let others = [
            Fault::RebootHubs,
            Fault::RollBackWithAKeeper,
            Fault::RollBackWithAKeeper,
            Fault::RollBackLedger,
        ];
        self.faults
            .extend(others.into_iter().filter(|_| dice.one_in(2)));
        Self {
            sites,
            founders: sites.saturating_sub(self.sites - self.founders).max(1),
            duration_ms: self.duration_ms + 20_000,
            training_ms: self.training_ms.min(3_000),
            ..self
        }
    }

    /// Rollbacks in quick succession, on slow disks: most of them strike in the midst of a
    /// recovery.
    fn rolling_back(self) -> Self {
        Self {
            hubs: 1,
            brief_work_ms: 1_500,
            training_ms: self.training_ms.min(500),
            faults: vec![Fault::RollBackLedger, Fault::PauseSite],
            fault_gap_ms: 4_000,
            fault_ms: 1_000,
            always_serving: false,
            ..self
        }
    }

    /// Rollbacks while sites are down for longer than a recovery takes, and while operators change
    /// things.
    fn recovering_short_handed(self) -> Self {
        Self {
            sites: self.sites.max(3),
            founders: self.founders + self.sites.max(3) - self.sites,
            lease_ms: 1_000,
            duration_ms: 25_000,
            request_gap_ms: 400,
            reconfigures: true,
            brief_work_ms: self.brief_work_ms.min(50),
            training_ms: self.training_ms.min(500),
            faults: vec![
                Fault::RollBackLedger,
                Fault::CrashSite,
                Fault::CrashSite,
                Fault::SwapDisk,
            ],
            fault_gap_ms: 4_000,
            fault_ms: 12_000,
            ..self
        }
    }

    /// The order of links rests on the wall clock only across rollbacks, so in a third of the seeds
    /// with links the clock jumps between those.
    fn with_wrong_clocks(mut self) -> Self {
        if self.links && self.seed.is_multiple_of(3) {
            self.faults.push(Fault::JumpWallClock);
        }
        self
    }

    /// The one failure that must not cost a single prediction, even with a lease of five seconds.
    fn losing_a_minority(self) -> Self {
        Self {
            hubs: self.hubs.max(3),
            lease_ms: 5_000,
            reconfigures: false,
            latency_ms: self.latency_ms.min(40),
            brief_work_ms: self.brief_work_ms.min(50),
            faults: vec![Fault::LoseMinority],
            always_serving: true,
            ..self
        }
    }

    pub(crate) fn genesis(&self) -> Genesis {
        let sites = (0..self.founders).map(site_key).collect();
        Genesis {
            origin: ORIGIN.into(),
            sites,
            plan: self.plan(0),
            lease_ms: self.lease_ms,
            approvals: self.approvals,
        }
    }

    /// One of the three training plans that an operator moves between.
    pub(crate) fn plan(&self, number: u64) -> TrainingPlan {
        if let Some(durations_ms) = self.serve_while_retraining_ms {
            return self.plan_with_duration(number, durations_ms[number as usize]);
        }
        let (shards, slices) = [(2, 3), (1, 4), (3, 1)][number as usize % 3];
        let mut layout = Layout { shards, slices };
        let mut spec = ModelSpec {
            learner: "sets".into(),
            seed: number,
            features: String::new(),
            settings: number.to_string(),
            base: Some(String::new()),
        };
        // Half of all runs have no base. In a quarter each plan has its own, and in the rest the
        // first plan is the base of the other two.
        match self.seed / 7 % 4 {
            0 | 1 => spec.base = None,
            2 => {}
            _ if number > 0 => spec.seed = 0,
            _ => (spec, layout) = (spec.base_spec().expect("it has a base"), Layout::BASE),
        }
        // Over a base, there is sometimes room for two members only.
        let tight = if spec.base.is_some() { 200 } else { 650 };
        let relay_bytes = [10_000, tight][(self.seed / 28 + number) as usize % 2];
        // Each hospital's share stays what it is among five.
        let relay_bytes = relay_bytes * self.sites.max(5) as u64 / 5;
        TrainingPlan {
            spec,
            layout,
            budget: tamsin_protocol::Budget::relaying(relay_bytes),
        }
    }
}

pub(crate) fn site_key(site: usize) -> VerifyingKey {
    static KEYS: LazyLock<[VerifyingKey; SITES_MAX]> =
        LazyLock::new(|| std::array::from_fn(|site| signing_key(site).verifying_key()));
    KEYS[site]
}

pub(crate) fn signing_key(site: usize) -> SigningKey {
    SigningKey::from_bytes(&[site as u8; 32])
}

/// Stands in for the identity of the site with this key. Only that site can unwrap what was wrapped
/// for it, but nothing is hidden.
pub(crate) struct Transparent(pub VerifyingKey);

impl Identity for Transparent {
    fn verify(&self, _: &VerifyingKey, _: &[u8], _: &Signature) -> bool {
        true
    }

    fn wrap(&self, recipient: &VerifyingKey, key: &Key, _: Key) -> WrappedKey {
        WrappedKey([&recipient.as_bytes()[..], key].concat())
    }

    fn unwrap_key(&self, wrapped: &WrappedKey) -> Option<Key> {
        wrapped.0.strip_prefix(self.0.as_bytes())?.try_into().ok()
    }
}

/// Links check signatures, not the state machines, and real ones would be most of a simulation's
/// cost.
pub(crate) fn blank_signer() -> Signer {
    struct Blank;
    impl ed25519_dalek::Signer<Signature> for Blank {
        fn try_sign(&self, _: &[u8]) -> Result<Signature, SignatureError> {
            Ok(Signature::from_bytes(&[0; 64]))
        }
    }
    Box::new(Blank)
}

impl Scenario {
    /// Whether no fault takes anything from a site's disk, or has the site give up its patients.
    pub(crate) fn keeps_every_byte(&self) -> bool {
        let is_harmless = |fault: &Fault| {
            matches!(
                fault,
                Fault::FailReads | Fault::FailDisk | Fault::CrashSite | Fault::LosePower
            )
        };
        self.faults.iter().all(is_harmless)
    }
}
