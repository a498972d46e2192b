//! How a list of orders travels, and how long it may take.
//!
//! The orders of a storm differ only in their pseudonyms, and a site compresses nothing. So a run of
//! such orders names its requester once, and then takes 16 bytes for each instead of 24.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ErasureOrder, Millis, Occasion, Pseudonym, Tag};

/// A list of this many orders, and its copies, cross even a narrow link in the time that any call has.
pub const SHORT_LIST_ORDERS: usize = 5_000;

/// The longest that a list of so many `orders` may take, if a short one has `short_ms`. It has that
/// long only while something shows that it is getting on.
pub fn time_for_list(orders: usize, short_ms: Millis) -> Millis {
    short_ms * orders.div_ceil(SHORT_LIST_ORDERS).max(1) as Millis
}

#[derive(Serialize, Deserialize)]
enum Run<'a> {
    /// Orders of one requester and occasion that rest on no review and approve no draft.
    Plain(Tag, Occasion, Vec<PlainOrder>),
    Other(Cow<'a, ErasureOrder>),
}

/// It travels as its pseudonym, and is parsed into a whole order. So the bound on a message's memory
/// counts what the list will really take.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Pseudonym", into = "Pseudonym")]
struct PlainOrder(ErasureOrder);

impl From<Pseudonym> for PlainOrder {
    fn from(pseudonym: Pseudonym) -> Self {
        Self(pseudonym.into())
    }
}

impl From<PlainOrder> for Pseudonym {
    fn from(order: PlainOrder) -> Self {
        order.0.pseudonym
    }
}

pub(crate) fn serialize<S: Serializer>(
    orders: &[ErasureOrder],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let is_plain = |order: &ErasureOrder| order.reviewed.is_none() && order.approves.is_none();
    let terms = |order: &ErasureOrder| (order.requester, order.occasion);
    let runs =
        orders.chunk_by(|one, next| is_plain(one) && is_plain(next) && terms(one) == terms(next));
    let runs = runs.map(|run| match is_plain(&run[0]) {
        true => Run::Plain(
            run[0].requester,
            run[0].occasion,
            run.iter().map(|it| it.pseudonym.into()).collect(),
        ),
        false => Run::Other(Cow::Borrowed(&run[0])),
    });
    Vec::from_iter(runs).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<ErasureOrder>, D::Error> {
    let mut orders = Vec::new();
    for run in Vec::<Run>::deserialize(deserializer)? {
        match run {
            Run::Plain(requester, occasion, plain) => {
                orders.extend(plain.into_iter().map(|it| ErasureOrder {
                    requester,
                    occasion,
                    ..it.0
                }));
            }
            Run::Other(order) => orders.push(order.into_owned()),
        }
    }
    Ok(orders)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, encoded_bytes};

    #[test]
    fn orders_arrive_as_they_were_sent_and_plain_ones_take_only_their_pseudonyms() {
        let order = |number: u8| ErasureOrder {
            requester: Tag([number / 4; 6]),
            occasion: Occasion {
                case: (number > 20).then(Tag::default),
                is_repeat: number % 5 == 3,
                list: None,
            },
            reviewed: (number % 7 < 2).then(|| vec![Pseudonym([0; 16]); usize::from(number % 2)]),
            ..Pseudonym([number; 16]).into()
        };
        let mut orders = Vec::from_iter((0..30).map(order));
        crate::InList::join(&mut orders[10..]);
        let call = Call::Erase(orders);
        let bytes = postcard::to_stdvec(&call).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(call));

        let storm = Call::erase(vec![Pseudonym([1; 16]); 1_000]);
        assert!(encoded_bytes(&storm) < 16 * 1_000 + 20);
    }
}
