//! A site's own rules, joined to a script's hub.

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::script::*;

pub struct RealSite {
    pub rules: site::Site,
    number: u16,
    receipts: Vec<Receipt>,
    /// The receipts for the lists that it has sent since it began.
    pub lists: Vec<ListReceipt>,
    copies: Vec<SealedCopies>,
    /// How many bytes of copies it has given back.
    pub given: usize,
    /// How often it has hung up, if it may.
    pub hangups: Option<usize>,
    pub outcomes: Vec<(CallId, site::Outcome)>,
}

/// An operator consents to a recovery, after a hub has turned the site away.
pub fn consent(site: &mut site::Site, excused: &[SiteId]) {
    site.greeted();
    site.receive(0, ToSite::Diverged, &Empty);
    site.recover(excused.to_vec());
}

impl RealSite {
    /// Site `number`, which has saved all that `past` told it.
    pub fn remembering(past: &Script, number: u16) -> Self {
        Self::having_enrolled(past, number, &[])
    }

    /// The same, and it remembers that it once enrolled these patients.
    pub fn having_enrolled(past: &Script, number: u16, enrolled: &[Pseudonym]) -> Self {
        let hello = past.memory(number);
        let settings = site::Settings {
            incarnation: hello.incarnation,
            origin: "test".into(),
            founding: past.hub.state().governance().replay(&[]).unwrap(),
            signer: Box::new(key(number)),
            identity: Box::new(key(number)),
            secret: [0; 32],
            lease_ms: LEASE_MS,
        };
        let mut memory = site::Memory {
            head: hello.head,
            configuration: hello.configuration,
            bookmark: past.bookmarks.get(&number).copied(),
            ..site::Memory::default()
        };
        for &patient in enrolled {
            memory.recall(site::Note::Enrolled(patient));
        }
        for receipt in past.readable(number) {
            memory.recall(site::Note::Receipt(receipt));
        }
        Self {
            rules: site::Site::new(settings, memory),
            number,
            receipts: past.readable(number),
            lists: Vec::new(),
            copies: past.copies(number),
            given: 0,
            hangups: None,
            outcomes: Vec::new(),
        }
    }

    pub fn connect(&mut self, script: &mut Script) {
        self.rules.take_outputs();
        script.hub.disconnect(self.number.into());
        let key = key(self.number).verifying_key();
        script.hub.connect(self.number.into(), key);
        script.write_all();
        script.said.retain(|(to, _)| *to != self.number);
        self.rules.greeted();
    }

    /// Carries out what the site asks for, and hands it the hub's messages. Returns whether there
    /// was anything to do.
    pub fn step(&mut self, script: &mut Script) -> bool {
        let outputs = self.rules.take_outputs();
        let mut was_busy = !outputs.is_empty();
        for output in outputs {
            self.carry_out(script, output);
        }
        for (_, message) in script.said.extract_if(.., |(to, _)| *to == self.number) {
            was_busy = true;
            // The script has asked for the pages, and its versions are made up.
            if !matches!(message, ToSite::Page { .. } | ToSite::Version { .. }) {
                self.rules.receive(script.now, message, &Empty);
            }
        }
        was_busy
    }

    fn carry_out(&mut self, script: &mut Script, output: site::Output) {
        match output {
            site::Output::Send(message) => {
                if let ToHub::Call(_, Call::RestoreCopies(copies)) = &message {
                    self.given += SealedCopies::bytes_of(copies);
                }
                script.say(self.number, message);
            }
            // The lists are on the first of two pages.
            site::Output::Recall(from) => {
                let (first, second) = self.receipts.split_at(self.receipts.len() / 2);
                self.rules.recalled(match from {
                    0 => site::Recalled::Receipts(first.into(), self.lists.clone(), Some(1)),
                    _ => site::Recalled::Receipts(second.into(), Vec::new(), None),
                });
            }
            site::Output::RecallCopies(turn, _) => {
                let mut copies = self.copies.clone();
                copies.retain(|copy| copy.turn == turn);
                self.rules.recalled(site::Recalled::Copies(copies, None));
            }
            site::Output::Finish(id, outcome) => self.outcomes.push((id, outcome)),
            site::Output::Save { notes, then, .. } => {
                self.lists
                    .extend(notes.into_iter().filter_map(|note| match note {
                        site::Note::List(list) => Some(list),
                        _ => None,
                    }));
                self.outcomes.extend(then);
            }
            site::Output::Hangup => *self.hangups.as_mut().expect("the site has hung up") += 1,
            _ => {}
        }
    }
}
