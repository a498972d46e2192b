//! The ledger in the text formats of C2SP, for tools that know nothing of Tamsin.
//!
//! Hubs sign under the federation's name, and sites under `NAME/site-N`.

use ed25519_dalek::VerifyingKey;
use tamsin_founding::Trust;
use tamsin_protocol::{Header, RosterSnapshot, SiteId};
use tamsin_transparency::{NoteKey, signed_note, tlog_proof};

/// Go's `note` package refuses a note with more.
const SIGNATURES_MAX: usize = 100;

fn site_key(origin: &str, site: SiteId, key: VerifyingKey) -> NoteKey {
    NoteKey {
        name: format!("{origin}/{site}"),
        key,
    }
}

/// The verifier key of every hub, one on each line.
pub fn hub_keys(trust: &Trust) -> String {
    trust
        .hubs
        .iter()
        .map(|&key| {
            format!(
                "{}\n",
                NoteKey {
                    name: trust.origin.clone(),
                    key
                }
            )
        })
        .collect()
}

pub(crate) fn site_keys(roster_snapshot: &RosterSnapshot, origin: &str) -> String {
    let sites = roster_snapshot.sites.iter().zip((1..).map(SiteId));
    sites
        .map(|(site_roster, site)| format!("{}\n", site_key(origin, site, site_roster.key)))
        .collect()
}

/// Cosignatures start with the asker's, so that each site's is in some note however many sites
/// there are.
pub(crate) fn cosigned_head(
    roster_snapshot: &RosterSnapshot,
    origin: &str,
    hub: VerifyingKey,
    asker: SiteId,
) -> String {
    let mut sites: Vec<_> = roster_snapshot
        .sites
        .iter()
        .zip((1..).map(SiteId))
        .collect();
    sites.rotate_left(usize::from(asker.0) - 1);
    let cosignatures = sites.into_iter().filter_map(|(site_roster, site)| {
        Some((
            site_key(origin, site, site_roster.key),
            site_roster.roster_signature?.cosigned.signature,
        ))
    });
    let signature = (
        NoteKey {
            name: origin.into(),
            key: hub,
        },
        roster_snapshot.head.signature,
    );
    signed_note(
        &roster_snapshot.head.head.text(origin),
        [signature]
            .into_iter()
            .chain(cosignatures)
            .take(SIGNATURES_MAX),
    )
}

/// The head with the proof that it extends an older one, as <https://c2sp.org/tlog-witness> takes
/// them.
pub(crate) fn extension(roster_snapshot: &RosterSnapshot, old_size: u64, note: &str) -> String {
    let proof = roster_snapshot
        .tree
        .consistency(old_size, roster_snapshot.tree.len());
    format!(
        "old {old_size}\n{}\n{note}",
        proof
            .iter()
            .map(|hash| format!("{hash}\n"))
            .collect::<String>()
    )
}

pub(crate) fn entry(roster_snapshot: &RosterSnapshot, header: Header, note: &str) -> String {
    let index = header.log_index - 1;
    tlog_proof(
        &header.to_bytes(),
        index,
        &roster_snapshot
            .tree
            .inclusion(index, roster_snapshot.tree.len()),
        note,
    )
}
