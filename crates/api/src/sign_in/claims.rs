//! From what the provider says of a person to who they are here, and what they may do.

use std::time::SystemTime;

use serde_json::Value;
use tamsin_node::Oidc;
use tamsin_node::access::{Caller, Role};

use super::failure::Failure;

/// The most that OpenID Connect allows a subject.
const CLAIM_BYTES_MAX: usize = 255;

/// The person whom the verified `claims` describe.
pub fn person(claims: &Value, settings: &Oidc) -> Result<Caller, Failure> {
    let text = |name: &str| claim(claims, name).as_str().filter(|text| is_plain(text));
    let id = text(&settings.id_claim).ok_or_else(|| {
        Failure::Unconfirmed(format!(
            "the ID token has no usable claim {:?}",
            settings.id_claim
        ))
    })?;
    let groups = match claim(claims, &settings.roles_claim) {
        Value::Array(groups) => groups.as_slice(),
        group => std::slice::from_ref(group),
    };
    let roles = groups
        .iter()
        .filter_map(|group| settings.roles.get(group.as_str()?));
    let now = SystemTime::now();
    let person = Caller {
        name: format!("{}{id}", Caller::PERSON_PREFIX),
        display_name: (["name", "preferred_username", "email"].into_iter())
            .find_map(text)
            .map(String::from),
        roles: roles.flatten().copied().collect(),
        created_at: now,
        expires_at: Some(now + settings.session_lifetime),
    };
    if person.may(Role::Erase) || person.may(Role::Audit) {
        Ok(person)
    } else {
        Err(Failure::NoRole(person.name))
    }
}

/// Some providers nest a claim (`realm_access.roles`), and others name it by a URL, dots and all.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    let nested = || name.split('.').fold(claims, |value, step| &value[step]);
    claims.get(name).unwrap_or_else(nested)
}

fn is_plain(text: &str) -> bool {
    (1..=CLAIM_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn roles_come_from_the_named_claim_in_any_of_its_usual_forms() {
        let settings: Oidc = serde_json::from_value(json!({
            "issuer": "", "client_id": "", "roles_claim": "realm.groups",
            "roles": {"privacy": ["erase"], "board": ["audit"], "ward": ["predict"]},
        }))
        .unwrap();
        let roles = |claims| {
            let person = person(&claims, &settings).map_err(|failure| failure.code());
            person.map(|person| Vec::from_iter(person.roles))
        };
        let nested = json!({"sub": "a", "realm": {"groups": ["board", 7, "privacy", "admin"]}});
        assert_eq!(roles(nested), Ok(vec![Role::Erase, Role::Audit]));
        assert_eq!(
            roles(json!({"sub": "a", "realm.groups": "board"})),
            Ok(vec![Role::Audit])
        );
        assert_eq!(
            roles(json!({"sub": "a", "realm.groups": "ward"})),
            Err("no-role")
        );
        assert_eq!(
            roles(json!({"sub": "a", "groups": ["privacy"]})),
            Err("no-role")
        );
        assert_eq!(
            roles(json!({"sub": "a\nb", "realm.groups": "board"})),
            Err("unconfirmed")
        );
    }
}
