//! Keeps a second copy of the audit trail in the ledger, for a site that has no mirror to keep it.
//!
//! Any site takes back from there what its disk has lost. The ledger takes a deposit only where the
//! site believes that its deposits stand, so after any failure it is enough to ask again.
//!
//! A deposit whose entry is damaged is passed over. The site goes on with the others, and takes that
//! one back once the ledger has been mended.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tamsin_client::shapes::Timestamp;
use tamsin_office::{Batch, Office, Undeposited, Unread};
use tamsin_protocol::sealing::{BatchKind, PieceSize, seal_batch};
use tamsin_protocol::trail::{DamagedDeposit, Deposit, Deposited};
use tamsin_protocol::{Answer, Query, Quota};
use tamsin_site::{Error, Site};
use tokio::sync::{Mutex, OwnedRwLockReadGuard, RwLock};
use tokio::time::timeout;

use crate::piece_sizes::PieceSizes;
use crate::problem::Result;
use crate::retrieval::Retrieval;
use crate::tries::Tries;

/// How long a deposit that goes beside a call holds that call up.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a reply that needs its deposit waits while no piece is under way or taken.
const STALL_PATIENCE: Duration = Duration::from_secs(10);
/// How long a reply waits for the ledger to give it back.
const FETCH_PATIENCE: Duration = Duration::from_secs(10);

/// How long a piece waits for calls that have [`Precedence`].
const PRECEDENCE_MAX: Duration = Duration::from_millis(500);
/// A batch is cut again into large pieces only if it has so many small ones left.
const RECUT_PIECES_MIN: usize = 4;

const NOT_TAKEN: &str = "the ledger has yet to take the second copy of this site's audit trail";

/// What the ledger has of the trail, and what it lacks.
#[derive(Clone)]
struct Standing {
    deposited: Deposited,
    /// The rest of a batch. Beginning it again after each refusal could spend the quota for ever.
    unsent: VecDeque<Deposit>,
    piece_sizes: PieceSizes,
    /// What the ledger lacks besides.
    undeposited: Undeposited,
    /// The deposits that the trail may lack, because the ledger could not read them.
    damaged: Vec<DamagedDeposit>,
}

/// While one of these lives, long pieces stay off the link, but only for a moment.
pub type Precedence = OwnedRwLockReadGuard<()>;

/// Clones share it.
#[derive(Clone)]
pub struct Deposits {
    site: Site,
    office: Office,
    /// As last known. It is held throughout each exchange with the ledger that may change it.
    standing: Arc<Mutex<Option<Standing>>>,
    retrieval: Arc<Mutex<Option<Retrieval>>>,
    has_fetched: Arc<AtomicBool>,
    tries: Arc<Tries>,
    /// The id of the last event that this process has deposited.
    last_id: Arc<AtomicI64>,
    /// The id up to which this process's requests and decisions have gone ahead of other events.
    last_id_ahead: Arc<AtomicI64>,
    /// How many pieces the ledger has taken from this process.
    pieces: Arc<AtomicU64>,
    /// Whether a piece is on its way. Its call has a deadline of its own.
    is_sending: Arc<AtomicBool>,
    precedences: Arc<RwLock<()>>,
    /// Whether the last try has left the ledger without some event, as for want of quota.
    is_refused: Arc<AtomicBool>,
}

impl Deposits {
    pub fn new(site: Site, office: Office) -> Self {
        Self {
            last_id_ahead: Arc::default(),
            site,
            office,
            standing: Arc::default(),
            retrieval: Arc::default(),
            has_fetched: Arc::default(),
            tries: Arc::default(),
            last_id: Arc::default(),
            pieces: Arc::default(),
            is_sending: Arc::default(),
            precedences: Arc::default(),
            is_refused: Arc::default(),
        }
    }

    /// Whether the ledger has taken the event with this id, which this process has added.
    pub fn has(&self, event: i64) -> bool {
        self.last_id.load(Ordering::SeqCst) >= event
    }

    /// Lets a call go ahead of the deposit of its own line, whoever begins that. Nothing if a piece is
    /// waiting for an earlier call already.
    pub fn give_precedence(&self) -> Option<Precedence> {
        self.precedences.clone().try_read_owned().ok()
    }

    /// Gives the trail whatever only the ledger has of it.
    pub async fn fetch(&self) -> Result<()> {
        let has_room_for_more = self.office.has_room_for_postponed().await?;
        // This question is asked without the lock, so that no request's deposit waits for the answer.
        if let Some(before) = self.wholly_known().await.filter(|_| !has_room_for_more) {
            let deposited = self.deposited().await?;
            if deposited == before || Some(deposited) == self.wholly_known().await {
                return Ok(());
            }
        }
        self.to_the_end(async move |this| {
            let mut standing = this.standing.lock().await;
            let mut known = standing.clone().filter(|_| !has_room_for_more);
            if let Some(Standing { damaged, .. }) = &known
                && this.is_any_mended(damaged).await?
            {
                known = None;
            }
            *standing = Some(this.compare(known).await?);
            Ok(())
        })
        .await
    }

    /// Where the deposits stand as last known, if the trail has all that is in them.
    async fn wholly_known(&self) -> Option<Deposited> {
        let standing = self.standing.lock().await;
        let whole = standing.as_ref().filter(|known| known.damaged.is_empty());
        whole.map(|known| known.deposited)
    }

    /// Call this before using what the trail says of the past. Until the first fetch since the site
    /// started, an emptied or restored trail lacks requests. Refuses if that fetch fails or is slow.
    pub async fn ensure_fetched(&self) -> Result<()> {
        if self.has_fetched.load(Ordering::SeqCst) {
            return Ok(());
        }
        let fetch = async {
            // Taken before the work is spawned, so that a caller who gives up leaves nothing queued.
            let mut standing = self.standing.clone().lock_owned().await;
            if self.has_fetched.load(Ordering::SeqCst) {
                return Ok(());
            }
            let work = async move |this: Self| {
                *standing = Some(this.compare(None).await?);
                Ok(())
            };
            self.to_the_end(work).await
        };
        match timeout(FETCH_PATIENCE, fetch).await {
            Ok(outcome) => outcome,
            Err(_) => {
                let reason = "this site has yet to take its audit trail back from the ledger";
                Err(Error::unavailable(reason).into())
            }
        }
    }

    /// Call this before judging a request. A limit counts the sender's earlier requests, which only
    /// the trail has.
    pub async fn ensure_limits_are_known(&self) -> Result<()> {
        match self.office.demands_approval() {
            true => self.ensure_fetched().await,
            false => Ok(()),
        }
    }

    /// Tries to give the ledger the events that it lacks, unless the site has a mirror. All who wait
    /// at one moment share one try.
    pub async fn deposit(&self) {
        if self.site.config().mirror.is_some() {
            return;
        }
        let work = async |this: Self| {
            let Some(mut standing) = this.tries.begin(&this.standing).await else {
                return Ok(());
            };
            if let Some(known) = standing.as_mut()
                && !this.is_refused.load(Ordering::SeqCst)
                && this.send(known).await.is_ok()
            {
                return Ok(());
            }
            let outcome = match this.compare(standing.clone()).await {
                Ok(found) => this.send(standing.insert(found)).await,
                Err(refusal) => Err(refusal),
            };
            this.is_refused.store(outcome.is_err(), Ordering::SeqCst);
            outcome
        };
        _ = self.to_the_end(work).await;
    }

    /// Returns once the ledger has the written event with this id, and waits for as long as pieces get
    /// through. A site goes without only if it has a mirror, or has been removed.
    pub async fn ensure_has(&self, event: i64) -> Result<()> {
        if self.has(event) || self.site.config().mirror.is_some() {
            return Ok(());
        }
        let (mut depositing, mut pieces) = (std::pin::pin!(self.deposit()), None);
        let mut has_succeeded = false;
        let mut is_getting_on = || {
            pieces.replace(self.pieces.load(Ordering::SeqCst)) != pieces
                || self.is_sending.load(Ordering::SeqCst)
        };
        while is_getting_on() && !self.has(event) {
            if timeout(STALL_PATIENCE, &mut depositing).await.is_ok() {
                has_succeeded = !self.is_refused.load(Ordering::SeqCst);
                break;
            }
        }
        if has_succeeded || self.has(event) {
            return Ok(());
        }
        let bars = |rules: &mut tamsin_site_rules::Site| {
            let is_over_quota = rules.quotas_used_up().contains(&Quota::Trail);
            (rules.is_removed(), is_over_quota)
        };
        match self.site.with_rules(bars).await? {
            (true, _) => Ok(()),
            (_, true) => self.to_the_end(move |this| this.send_ahead(event)).await,
            _ => Err(Error::unavailable(NOT_TAKEN).into()),
        }
    }

    /// Deposits the requests and decisions up to this event, and leaves the look-ups between them for later.
    /// The quota for requests pays, so no look-up can cost a request its second copy, or its answer.
    async fn send_ahead(self, event: i64) -> Result<()> {
        let mut standing = self.standing.lock().await;
        let found = self.compare(standing.clone()).await?;
        let known = standing.insert(found);
        let sent = [&self.last_id, &self.last_id_ahead].map(|id| id.load(Ordering::SeqCst));
        if sent[1] >= event {
            return Ok(());
        }
        // Ids follow the clock, in microseconds.
        let after = sent
            .into_iter()
            .fold(1_000 * self.site.started_ms() as i64, i64::max);
        let mut ahead = Standing {
            unsent: VecDeque::new(),
            undeposited: Undeposited::commitments_after(after.min(event - 1)),
            ..known.clone()
        };
        let outcome = self.send(&mut ahead).await;
        known.deposited = ahead.deposited;
        let reached = ahead.undeposited.after();
        outcome.inspect(|()| _ = self.last_id_ahead.fetch_max(reached, Ordering::SeqCst))
    }

    /// A deposit for a reply, for a short while, and not while deposits are refused.
    pub async fn deposit_briefly(&self) {
        if !self.is_refused.load(Ordering::SeqCst) {
            _ = timeout(PATIENCE, self.deposit()).await;
        }
    }

    /// Runs `work` even if the caller stops waiting, so that no exchange is left half done.
    async fn to_the_end<F>(&self, work: impl FnOnce(Self) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let outcome = tokio::spawn(work(self.clone())).await;
        outcome.map_err(|_| Error::unavailable("this site is stopping"))?
    }

    async fn compare(&self, known: Option<Standing>) -> Result<Standing> {
        let deposited = self.deposited().await?;
        // A ledger that was lost has lost what this process gave it.
        for sent in [&self.last_id, &self.last_id_ahead] {
            if sent.load(Ordering::SeqCst) > deposited.prefix.last_id {
                sent.store(0, Ordering::SeqCst);
            }
        }
        let piece_sizes = known.as_ref().map(|known| known.piece_sizes);
        if let Some(known) = known.filter(|known| known.deposited == deposited) {
            return Ok(known);
        }
        let (undeposited, damaged) = match self.office.undeposited(deposited.prefix).await? {
            Some(undeposited) => (undeposited, Vec::new()),
            None => self.take_back(deposited).await?,
        };
        self.office.do_without(unread(&damaged));
        self.has_fetched.store(true, Ordering::SeqCst);
        Ok(Standing {
            deposited,
            unsent: VecDeque::new(),
            piece_sizes: piece_sizes.unwrap_or_default(),
            undeposited,
            damaged,
        })
    }

    async fn is_any_mended(&self, damaged: &[DamagedDeposit]) -> Result<bool> {
        for deposit in damaged {
            let answer = self.site.ask(Query::Deposits(deposit.log_index)).await?;
            if !matches!(answer, Answer::DamagedDeposit(_)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn send(&self, standing: &mut Standing) -> Result<()> {
        while !standing.unsent.is_empty() {
            self.send_piece(standing).await?;
        }
        loop {
            let (after, undeposited) = (standing.deposited, standing.undeposited.clone());
            let Some(batch) = self.office.next_batch(undeposited, after.prefix).await? else {
                return Ok(());
            };
            standing.undeposited = batch.rest.clone();
            self.send_batch(&batch, standing).await?;
            if batch.is_last {
                return Ok(());
            }
        }
    }

    /// After a failure, the rest of the batch is left as `unsent`.
    async fn send_batch(&self, batch: &Batch, standing: &mut Standing) -> Result<()> {
        let size = |standing: &Standing| {
            standing
                .piece_sizes
                .for_batch(batch.kind != BatchKind::Routine)
        };
        let mut may_be_recut = size(standing) == PieceSize::Small;
        standing.unsent = self.cut(batch, standing);
        while let Some(bytes) = standing.unsent.front().map(|next| next.piece.len()) {
            if let Err(refusal) = self.send_piece(standing).await {
                if standing.piece_sizes.note_failure(bytes) {
                    standing.unsent = self.cut(batch, standing);
                }
                return Err(refusal);
            }
            // Each piece waits for a write. So if the first shows that the link is wide, beginning again is
            // quicker than going on.
            if std::mem::take(&mut may_be_recut)
                && size(standing) == PieceSize::Large
                && standing.unsent.len() >= RECUT_PIECES_MIN
            {
                standing.unsent = self.cut(batch, standing);
            }
        }
        Ok(())
    }

    /// Sends the first of the `unsent`.
    async fn send_piece(&self, standing: &mut Standing) -> Result<()> {
        let mut next = Deposit {
            after: standing.deposited,
            ..standing.unsent[0].clone()
        };
        // Later events may have gone ahead since it was cut.
        if next.prefix.last_id < next.after.prefix.last_id {
            next.prefix = next.after.prefix;
        }
        if next.piece.len() >= PieceSize::Small.content_bytes() {
            _ = timeout(PRECEDENCE_MAX, self.precedences.write()).await;
        }
        let (sent_at, bytes, is_mere_part) =
            (Instant::now(), next.piece.len(), next.is_mere_part());
        self.is_sending.store(true, Ordering::SeqCst);
        let outcome = self.site.deposit(next).await;
        self.pieces
            .fetch_add(outcome.is_ok().into(), Ordering::SeqCst);
        self.is_sending.store(false, Ordering::SeqCst);
        standing.deposited = outcome?;
        standing.unsent.pop_front();
        standing.piece_sizes.note_taken(bytes, sent_at.elapsed());
        let is_whole = !is_mere_part && standing.unsent.is_empty();
        if let Some(last_id) = standing.undeposited.none_through().filter(|_| is_whole) {
            self.last_id.store(last_id, Ordering::SeqCst);
        }
        Ok(())
    }

    /// The deposits that give the ledger `batch`. Only the last adds to what those before have.
    fn cut(&self, batch: &Batch, standing: &Standing) -> VecDeque<Deposit> {
        let (secret, after) = (&self.site.config().secret, standing.deposited);
        let size = standing
            .piece_sizes
            .for_batch(batch.kind != BatchKind::Routine);
        let pieces = seal_batch(secret, &batch.bytes, batch.kind, size);
        let mut deposits = VecDeque::from_iter(pieces.into_iter().map(|piece| Deposit {
            after,
            prefix: after.prefix,
            piece,
        }));
        if let Some(last) = deposits.back_mut() {
            last.prefix = batch.prefix;
        }
        deposits
    }

    async fn deposited(&self) -> Result<Deposited> {
        match self.site.ask(Query::Deposited).await? {
            Answer::Deposited(deposited) => Ok(deposited),
            other => Err(other.into()),
        }
    }

    /// Gives the trail all the deposits up to `deposited`. Returns what the ledger lacks, and the
    /// deposits that cannot be read.
    async fn take_back(&self, deposited: Deposited) -> Result<(Undeposited, Vec<DamagedDeposit>)> {
        let mut kept = self.retrieval.lock().await;
        kept.take_if(|retrieval| retrieval.deposited != deposited);
        let retrieval = kept.get_or_insert_with(|| Retrieval::new(deposited));
        retrieval.go_on(&self.site, &self.office).await?;
        let retrieval = kept.take().expect("it has just gone on");
        retrieval.finish(&self.site, &self.office).await
    }
}

/// What the office must know of the `damaged` deposits. Their ages are put on this site's clock,
/// by which limits are counted.
fn unread(damaged: &[DamagedDeposit]) -> Option<Unread> {
    let with_requests = damaged.iter().filter(|deposit| deposit.may_have_requests);
    let age_ms = with_requests.map(|deposit| deposit.age_ms).min();
    let requests_until = age_ms.map(|age_ms| Timestamp(Timestamp::now().0.saturating_sub(age_ms)));
    (!damaged.is_empty()).then_some(Unread { requests_until })
}
