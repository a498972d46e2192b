//! Linking identifiers into persons, and asking what an erasure would find.

use tamsin_protocol::hub::CALL_PATIENTS_MAX;
use tamsin_protocol::site::ClientRequest;
use tamsin_protocol::{
    Answer, LateLink, LinkChange, LinkRefusal, Linked, PERSON_IDENTIFIERS_MAX, Preview, Pseudonym,
    Query, Reply, SiteId,
};

use crate::{Error, Site};

/// The leader does nothing else while it takes a call, so a large index goes in many small ones.
const CALL_LINKS: usize = 10_000;

impl Site {
    /// Says that each list is one person. A link to an erased person opens a request if
    /// `may_erase`, and otherwise leaves a draft.
    ///
    /// Many lists take several ledger writes, so a failure may leave the earlier ones linked.
    /// Sending them again is safe.
    pub async fn link(
        &self,
        persons: Vec<Vec<Pseudonym>>,
        may_erase: bool,
    ) -> Result<Linked, Error> {
        self.change_links(&persons, |persons| LinkChange::Add { persons, may_erase })
            .await
    }

    /// Withdraws the links within each list. Returns the lists that other links still join.
    pub async fn unlink(&self, persons: Vec<Vec<Pseudonym>>) -> Result<Vec<usize>, Error> {
        let linked = self.change_links(&persons, LinkChange::Withdraw).await?;
        Ok(linked.still_linked)
    }

    /// The drafts that links to erased persons have left for this site's privacy office.
    pub async fn late_links(&self) -> Result<Vec<LateLink>, Error> {
        match self.ask(Query::LateLinks).await? {
            Answer::LateLinks(drafts) => Ok(drafts),
            other => Err(other.into()),
        }
    }

    /// Cancels one of those drafts.
    pub async fn dismiss_late_link(&self, pseudonym: Pseudonym) -> Result<(), Error> {
        self.send_links(LinkChange::Dismiss(pseudonym))
            .await
            .map(drop)
    }

    /// What erasing these identifiers would find, and the sites that may hold anyone because their
    /// rosters are unknown.
    pub async fn preview(
        &self,
        pseudonyms: Vec<Pseudonym>,
    ) -> Result<(Vec<Preview>, Vec<SiteId>), Error> {
        let (mut all, mut unknown) = (Vec::new(), Vec::new());
        for some in pseudonyms.chunks(CALL_PATIENTS_MAX) {
            match self.ask(Query::Preview(some.to_vec())).await? {
                Answer::Preview(previews, sites) if previews.len() == some.len() => {
                    all.extend(previews);
                    unknown = sites;
                }
                other => return Err(other.into()),
            }
        }
        Ok((all, unknown))
    }

    async fn change_links(
        &self,
        persons: &[Vec<Pseudonym>],
        change: impl Fn(Vec<Vec<Pseudonym>>) -> LinkChange,
    ) -> Result<Linked, Error> {
        if let Some(row) = persons
            .iter()
            .position(|list| list.len() > PERSON_IDENTIFIERS_MAX)
        {
            let refusal = LinkRefusal::TooMany;
            return Err(Error::Link { row, refusal });
        }
        let (mut all, mut sent) = (Linked::default(), 0);
        while sent < persons.len() {
            let mut links = 0;
            let fitting = persons[sent..].iter().take_while(|list| {
                links += LinkChange::links_in(list).max(1);
                links <= CALL_LINKS
            });
            let some: Vec<_> = fitting.cloned().collect();
            let (first, count) = (sent, some.len());
            let linked = self
                .send_links(change(some))
                .await
                .map_err(|error| match error {
                    Error::Link { row, refusal } => Error::Link {
                        row: first + row,
                        refusal,
                    },
                    other => other,
                })?;
            all.erasures.extend(linked.erasures);
            all.drafts.extend(linked.drafts);
            all.still_linked
                .extend(linked.still_linked.iter().map(|row| first + row));
            sent += count;
        }
        Ok(all)
    }

    async fn send_links(&self, change: LinkChange) -> Result<Linked, Error> {
        match self.call(ClientRequest::Link(change)).await? {
            Reply::Linked(linked) => Ok(linked),
            other => Err(other.into()),
        }
    }
}
