//! EHRs that sign their CDS Hooks calls, as the specification's "Trusting CDS Clients" describes.
//!
//! A signed JWT admits one call of the CDS service, and no other route.

mod jwt;
mod keys;
mod spent;

use std::sync::Arc;
use std::time::SystemTime;

use tamsin_node::access::{Caller, Role};
use tamsin_node::{CdsClient, SiteConfig};

pub use self::jwt::Jwt;
use self::keys::Keys;
use self::spent::Spent;
use crate::error::Error;
use crate::problem::{Refusal, Result};

/// The only route that takes a JWT.
pub const SERVICE_ROUTE: &str = "/cds-services/sepsis-risk";

pub struct CdsClients {
    clients: Vec<Client>,
    spent: Spent,
}

struct Client {
    settings: CdsClient,
    /// The URL at which this EHR calls the service.
    audience: String,
    keys: Keys,
}

impl CdsClients {
    /// Checks the settings, and begins to follow each EHR's keys. It waits for no EHR.
    pub fn new(config: &SiteConfig) -> Result<Self, Error> {
        let client = |settings: &CdsClient| {
            let site_url = settings.site_url.as_ref().unwrap_or(&config.url);
            Ok(Client {
                settings: settings.clone(),
                audience: format!("{}{SERVICE_ROUTE}", site_url.trim_end_matches('/')),
                keys: Keys::follow(settings, &config.folder).map_err(Error::CdsClient)?,
            })
        };
        let clients: Result<_, Error> = config.cds_clients.iter().map(client).collect();
        Ok(Self {
            clients: clients?,
            spent: Spent::default(),
        })
    }

    /// The EHR that signed `jwt`. It remains to [`spend`](Self::spend) it.
    pub async fn identify(&self, jwt: &Jwt) -> Result<Arc<Caller>> {
        let is_sender = |Client { settings, .. }: &&Client| {
            settings.issuer == jwt.claims.iss
                && (settings.tenant.is_none() || settings.tenant == jwt.claims.tenant)
        };
        let client = self.clients.iter().find(is_sender).ok_or_else(|| {
            Refusal::Jwt("its `iss` and `tenant` match none of the site's [[cds_clients]]".into())
        })?;
        let now = SystemTime::now();
        jwt.check_claims(&client.audience, now)?;
        jwt.check_signature(&client.keys.named(&jwt.header.kid).await?)?;
        Ok(Arc::new(Caller {
            name: format!("cds:{}", client.settings.issuer),
            display_name: None,
            roles: [Role::Predict].into(),
            created_at: now,
            expires_at: None,
        }))
    }

    /// Notes that an identified `jwt` has been used, and refuses it if it had been already.
    pub fn spend(&self, jwt: &Jwt) -> Result<()> {
        let id = (&jwt.claims.iss, &jwt.claims.jti);
        self.spent
            .add(id, jwt.claims.exp, jwt::oldest_expiry(SystemTime::now()))
    }
}
