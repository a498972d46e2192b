//! `tamsin token`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use humantime::format_rfc3339_seconds;
use serde_json::json;
use tamsin_node::SiteConfig;
use tamsin_node::access::{self, Caller, Role};

/// Say who may call a site, and for what
///
/// Run it on the site's machine. A change is in force, at a running site too, once the command
/// returns.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token and print it. Only its hash is kept, so it cannot be shown again
    Create {
        /// The site's folder
        site: PathBuf,
        /// Who will bear it. Logs show this name as who asked
        name: String,
        /// What it may be used for: predict, load, index, erase, audit or admin
        #[arg(
            long = "role",
            value_name = "ROLE,..",
            value_delimiter = ',',
            required = true
        )]
        roles: Vec<Role>,
        /// How long it works, such as 90d [default: until it is revoked]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
    },
    /// Show the names, expiry and roles of the tokens
    List {
        /// The site's folder
        site: PathBuf,
    },
    /// Withdraw a token for good
    Revoke {
        /// The site's folder
        site: PathBuf,
        /// The token's name
        name: String,
    },
}

pub fn run(Args { action, json }: Args) -> Result<()> {
    let (Action::Create { site, .. } | Action::List { site } | Action::Revoke { site, .. }) =
        &action;
    let folder = SiteConfig::open(site)?.folder;
    let (result, text) = match action {
        Action::Create {
            name,
            roles,
            expires,
            ..
        } => {
            let token = access::create(&folder, &name, &roles, expires)?;
            (json!({"name": name, "roles": roles, "token": token}), token)
        }
        Action::List { .. } => {
            let callers = access::list(&folder)?;
            let mut table = format!("{:<24} {:<20} {:<20} ROLES", "NAME", "CREATED", "EXPIRES");
            for caller in &callers {
                table += &row(caller);
            }
            (json!({"tokens": callers}), table)
        }
        Action::Revoke { name, .. } => {
            access::revoke(&folder, &name)?;
            (json!({"revoked": name}), format!("Revoked {name}."))
        }
    };
    println!("{}", if json { result.to_string() } else { text });
    Ok(())
}

fn row(caller: &Caller) -> String {
    let created = format_rfc3339_seconds(caller.created_at);
    let expires = (caller.expires_at).map_or("never".into(), |end| {
        format_rfc3339_seconds(end).to_string()
    });
    let roles: Vec<_> = caller.roles.iter().map(Role::to_string).collect();
    let remark = caller.expired_at().map_or("", |_| " (expired)");
    format!(
        "\n{:<24} {created} {expires:<20} {}{remark}",
        caller.name,
        roles.join(",")
    )
}
