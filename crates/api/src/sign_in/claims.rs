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
    let unusable = |name: &str, why: &str| {
        Failure::Unconfirmed(format!("the ID token has no usable claim {name:?}: {why}"))
    };
    let id = word(claim(claims, &settings.id_claim))
        .filter(|id| is_plain(id))
        .ok_or_else(|| unusable(&settings.id_claim, "it must be text or a whole number"))?;
    let name = &settings.roles_claim;
    let groups = match claim(claims, name) {
        Value::Null if !claims["_claim_names"][name].is_null() => {
            let why = "the provider left it out for its length; have it send only the groups \
                       that are assigned to this client";
            return Err(unusable(name, why));
        }
        Value::Null => {
            // Many providers leave the claim out for somebody who is in no group.
            tracing::warn!(
                "an ID token has no claim {name:?}; check `roles_claim` and `scopes`, unless that \
                 person is in no group"
            );
            Vec::new()
        }
        value => groups(value).ok_or_else(|| unusable(name, "it is no group or list of groups"))?,
    };
    let roles = groups.iter().filter_map(|group| settings.roles.get(group));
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

/// Some providers nest a claim (`realm_access.roles`), and any step may have dots of its own, as a URL
/// or a client's id does.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    let nested = name.match_indices('.').filter_map(|(dot, _)| {
        let found = claim(claims.get(&name[..dot])?, &name[dot + 1..]);
        (!found.is_null()).then_some(found)
    });
    let mut found = claims.get(name).into_iter().chain(nested);
    found.next().unwrap_or(&Value::Null)
}

/// The groups in a claim, unless it has none in a known form and is not simply empty.
///
/// Text is never split at spaces or commas, since part of one group's name could be another's.
fn groups(claim: &Value) -> Option<Vec<String>> {
    let (entries, groups) = match claim {
        // SCIM and RFC 9068 describe a group by an object.
        Value::Array(list) => {
            let name = |entry: &Value| {
                word(entry)
                    .or(word(&entry["value"]))
                    .or(word(&entry["name"]))
            };
            (list.len(), list.iter().filter_map(name).collect())
        }
        // Zitadel has a key for each role, under which it says who granted that.
        Value::Object(roles) => {
            let granted = roles.iter().filter(|(_, grant)| grant.is_object());
            (roles.len(), granted.map(|(role, _)| role.clone()).collect())
        }
        group => (1, Vec::from_iter(word(group))),
    };
    (entries == 0 || !groups.is_empty()).then_some(groups)
}

/// Text, or a whole number as text. Other numbers may have been rounded to somebody else's.
fn word(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(number) if !number.is_f64() => Some(number.to_string()),
        _ => None,
    }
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

    #[test]
    fn groups_and_ids_are_read_as_providers_write_them_or_else_are_named() {
        let settings: Oidc = serde_json::from_value(json!({
            "issuer": "", "client_id": "", "id_claim": "staff", "roles_claim": "of.icu.example.roles",
            "roles": {"privacy": ["erase"], "4711": ["erase"]},
        }))
        .unwrap();
        let outcome = |claims| match person(&claims, &settings) {
            Ok(person) => person.name,
            Err(Failure::Unconfirmed(cause)) => cause,
            Err(failure) => failure.code().into(),
        };
        let unreadable = "no usable claim \"of.icu.example.roles\"";
        for (roles, expected) in [
            (json!([4711]), "oidc:70"),
            (json!({"privacy": {"17": "hospital.example"}}), "oidc:70"),
            (
                json!([{"value": "privacy", "display": "Office"}]),
                "oidc:70",
            ),
            (json!([{"name": "privacy"}]), "oidc:70"),
            (json!([{"value": "other", "name": "privacy"}]), "no-role"),
            (json!("former privacy, staff"), "no-role"),
            (json!([]), "no-role"),
            (json!({"privacy": false}), unreadable),
            (json!([{"display": "privacy"}]), unreadable),
            (json!(true), unreadable),
        ] {
            let said = outcome(json!({"staff": 70, "of": {"icu.example": {"roles": roles}}}));
            assert!(said.contains(expected), "{roles}: {said}");
        }
        let too_long = json!({"staff": 70, "_claim_names": {"of.icu.example.roles": "src1"}});
        assert!(outcome(too_long).contains("left it out for its length"));
        assert!(outcome(json!({"staff": 1e21})).contains("no usable claim \"staff\""));
    }
}
