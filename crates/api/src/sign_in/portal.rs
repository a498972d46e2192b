//! What differs between the pages to which people sign in: a site's console, and a ward's page.

use std::sync::Arc;

use tamsin_node::access::{Caller, Role};
use tamsin_node::{Oidc, SiteConfig};
use tamsin_office::{Action, Event, Office};

/// A page to which people sign in.
pub struct Portal {
    /// Tells its cookies from those of the host's other pages.
    pub name: String,
    /// Where browsers find it.
    pub url: String,
    /// A person needs one of these.
    pub roles: &'static [Role],
    /// Where sign-ins are recorded.
    pub register: Arc<dyn Register>,
}

impl Portal {
    pub(crate) fn console(config: &SiteConfig, settings: &Oidc, office: Office) -> Self {
        Self {
            name: config.id.to_string(),
            url: settings.site_url.as_ref().unwrap_or(&config.url).clone(),
            roles: &[Role::Erase, Role::Audit],
            register: Arc::new(office),
        }
    }
}

/// A record of who came and went.
pub trait Register: Send + Sync {
    /// A session has begun.
    fn signed_in(&self, person: &Caller);
    /// A person has ended theirs.
    fn signed_out(&self, person: &Caller);
    /// Somebody was turned away, who may not be known.
    fn refused(&self, who: Option<&str>, reason: &str);
}

impl Register for Office {
    fn signed_in(&self, person: &Caller) {
        let known_as = person.display_name.as_ref().unwrap_or(&person.name);
        let event = Event {
            display_name: person.display_name.clone(),
            ..Event::new(Action::SignedIn, &person.name)
        };
        self.note(event.detail(&format!("through the identity provider, as {known_as}")));
    }

    fn signed_out(&self, person: &Caller) {
        self.note(Event::new(Action::SignedOut, &person.name));
    }

    fn refused(&self, who: Option<&str>, reason: &str) {
        Office::refused(self, who, reason);
    }
}
