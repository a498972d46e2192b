//! The settings files of a new node. A setting that is commented out shows its default or an
//! example.

use humantime::format_duration;
use tamsin_protocol::Layout;
use toml::Value;

use super::{InitOptions, NewNode, SiteTemplate};
use crate::files::{ETCD_CA, ETCD_CERTIFICATE, ETCD_KEY, FORMAT};

pub fn site(node: &NewNode, template: &SiteTemplate) -> String {
    let NewNode { name, number, .. } = node;
    let (hubs, lease) = (
        Value::from(template.hubs.clone()),
        format_duration(template.trust.terms.lease),
    );
    let checkpoints = match template
        .checkpoints
        .and_then(|keep| Value::try_from(keep).ok())
    {
        Some(keep) => format!("checkpoints = {keep}"),
        None => r#"# checkpoints = "every-slice""#.into(),
    };
    let (https, url) = (https(node), node.host.url(node.port));
    let (padded_id_width, rewritten_ids) = (template.padded_id_width, template.rewritten_ids);
    format!(
        r#"# The settings of {name}. Restart it to apply a change. Paths are relative to this folder.
format = {FORMAT}
site = {number}

# Where it dials hub-1 onwards. Hubs never dial a site.
hubs = {hubs}

# How long it may serve without hearing from a hub, as it was founded. Do not edit this:
# the hospitals change the lease together, with `tamsin lease`.
lease = "{lease}"

# Predictions are refused while a smaller share of the base, or of the members over it, is serving.
# If it is not set, the base must have 0.05, and the members that are lacking must be worth at most a point
# of AUROC. Set it to 0 to answer whatever they are worth.
# min_serving_share = 0.9

# Earlier releases stored ids with outer spaces. Up to this width, each id is also looked for in such
# spellings, which makes long lists slower. Use 0 only if no hospital ever loaded such an id.
padded_id_width = {padded_id_width}

# They also stored numbers that a program had rewritten, such as 412345.0. With this, erasures look for those.
rewritten_ids = {rewritten_ids}

# Set this if no two patients ever have the same encounter_id. One stay then cannot be stored under two patients.
# unique_encounter_ids = true

# With this, it shares nothing that it learns, and still serves from its own and the others' members.
# That suits a hospital whose status says that it is too small to hide its patients.
# contribute = false

# A folder on another disk. Records are then confirmed only once both hold them.
# mirror = "/mnt/second-disk/tamsin"

[training]
# How this hospital divides its patients, if not as the federation does. A change takes effect without a
# restart, and the old layout serves until the new one is whole.
# layout = {{ shards = 4, slices = 50 }}

# "every-slice" keeps a checkpoint after each slice. "head" keeps only each shard's last, which is enough
# for a learner that can subtract a patient exactly. By default it is whichever suits the learner.
{checkpoints}

# By default one a core, up to 4. The model does not depend on it.
# threads = 4

{https}
# Demands a second person's approval when one person would erase more than so many patients within so long.
# [approval]
# above = 100
# within = "24h"

# Lets people sign in to the console with their hospital accounts. Register this site with the provider
# under the redirect URI {url}/console/callback.
# [oidc]
# issuer = "https://login.hospital.example"
# client_id = "tamsin"
# client_secret = "oidc.secret"
# roles_claim = "groups"
# roles = {{ privacy-office = ["erase"], internal-audit = ["audit"] }}
# session_lifetime = "8h"

# Reports each erasure when it completes, and when it is at risk of running late.
# [webhook]
# url = "https://privacy.hospital.example/tamsin"
# secret = "webhook.secret"
# at_risk_after = "48h"
"#
    )
}

pub fn hub(node: &NewNode, hubs: &[NewNode], options: &InitOptions) -> String {
    let NewNode { name, number, .. } = node;
    let Layout { shards, slices } = options.layout;
    let tamsin_protocol::Budget {
        relay_bytes,
        memory_bytes,
        operations,
    } = options.budget;
    let (learner, seed) = (
        Value::from(options.spec.learner.as_str()),
        options.spec.seed,
    );
    let (listen, lease) = (
        node.host.listen(node.port + 1),
        format_duration(options.lease),
    );
    let base = (options.spec.base.as_deref()).map_or(String::new(), |base| {
        format!("base = {}\n", Value::from(base))
    });
    let (ledger, https) = (ledger(node, hubs, options), https(node));
    format!(
        r#"# The settings of {name}. Restart it to apply a change. Paths are relative to this folder.
format = {FORMAT}
hub = {number}

# Where sites dial in.
listen = "{listen}"

# How long a site may serve without hearing from a hub, as it was founded. Do not edit this:
# the hospitals change the lease together, with `tamsin lease`.
lease = "{lease}"

# After the hubs have all been down, serve nothing until every hospital is heard or left out, even if the
# keepers or the hubs can show that the ledger has lost nothing.
# wait_for_all_sites = true

# Groups of hospitals that one fault may take down, such as those in one data centre. The leader spreads
# the ledger's seven keepers over the groups. Give every hub the same list.
# fail_together = [["site-1", "site-2"], ["site-3", "site-4", "site-5"]]

# How much one site may add to the ledger in a day for each kind of work, such as requests or loads.
# This keeps any site from filling this hub. A patient, a link or a request counts for about 200 bytes.
# site_quota_mib = 256

# How much more one site may add in a year, for bursts such as a national registry's first list.
# If you lower site_quota_mib, this is 0 unless you set it.
# site_reserve_mib = 24576

# The sites collect a version's bases from all the hubs once this hub, as leader, would have to send
# more than this of them in all. By default that is what its line carries in 75 ms, from 512 to 8192 KiB.
# list_covers_from_kib = 512

[founding]
# With features.toml and learner.toml, what the federation started out with. None of it can be edited:
# use `tamsin model propose`.
learner = {learner}
seed = {seed}
shards = {shards}
slices = {slices}
budget = {{ relay_bytes = {relay_bytes}, memory_bytes = {memory_bytes}, operations = {operations} }}
{base}
[ledger]
{ledger}
{https}"#
    )
}

fn ledger(NewNode { number, .. }: &NewNode, hubs: &[NewNode], options: &InitOptions) -> String {
    let tls = format!(
        r#"tls = {{ ca = "{ETCD_CA}", certificate = "{ETCD_CERTIFICATE}", key = "{ETCD_KEY}" }}"#
    );
    if !options.etcd.is_empty() {
        let (endpoints, count) = (Value::from(options.etcd.clone()), hubs.len());
        return format!(
            r#"# The ledger is in an etcd cluster that you run.
kind = "external"
hub = {number}
hubs = {count}
endpoints = {endpoints}

# For https endpoints: etcd's authority, and this hub's client certificate.
# {tls}
"#
        );
    }
    if let [_] = hubs {
        return "# The ledger is under data/.\nkind = \"embedded\"\n".into();
    }
    let member = |NewNode { host, port, .. }: &NewNode| {
        format!(
            "    {{ host = \"{host}\", client_port = {}, peer_port = {} }},\n",
            port + 2,
            port + 3
        )
    };
    let members: String = hubs.iter().map(member).collect();
    format!(
        r#"# The ledger is in etcd, and this hub runs one member. Only hubs have certificates for it.
kind = "member"
hub = {number}
program = "etcd"
{tls}

# The members of hub-1 onwards.
members = [
{members}]
"#
    )
}

fn https(NewNode { host, port, .. }: &NewNode) -> String {
    let listen = host.listen(*port);
    format!(
        r#"[https]
listen = "{listen}"

# The name by which clients reach this node. issuer.pem can certify only this one and localhost.
host = "{host}"

# The node issues its own certificates, and renews them while two thirds of this time is left.
# certificate_lifetime = "90days"

# Or it uses yours, and picks up new files without a restart.
# own_certificate = {{ chain = "tls.pem", key = "tls.key" }}
"#
    )
}
