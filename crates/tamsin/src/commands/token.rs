//! `tamsin token`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tamsin_node::SiteConfig;
use tamsin_node::access::{self, Role};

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
        /// What it may be used for: predict, load, erase, audit or admin
        #[arg(
            long = "role",
            value_name = "ROLE,..",
            value_delimiter = ',',
            required = true
        )]
        roles: Vec<Role>,
    },
    /// Show the names and roles of the tokens in force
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
        Action::Create { name, roles, .. } => {
            let token = access::create(&folder, &name, &roles)?;
            (json!({"name": name, "roles": roles, "token": token}), token)
        }
        Action::List { .. } => {
            let callers = access::list(&folder)?;
            let mut table = format!("{:<24} {:<20} ROLES", "NAME", "CREATED");
            for caller in &callers {
                let created = humantime::format_rfc3339_seconds(caller.created_at);
                let roles: Vec<_> = caller.roles.iter().map(Role::to_string).collect();
                table += &format!("\n{:<24} {created} {}", caller.name, roles.join(","));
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
