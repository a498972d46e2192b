//! Parsing within a bound on memory.
//!
//! An element of a list may take two bytes on the wire and hundreds in memory, and a message is
//! parsed before any signature in it is checked. So every element of every list and map is charged
//! its size in memory. That holds for all types, without any of them having to ask for it.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Fails before the lists and maps in the value take more than `bytes_max`.
pub(super) fn from_bytes<T: DeserializeOwned>(
    bytes: &[u8],
    bytes_max: usize,
) -> postcard::Result<T> {
    T::deserialize(Bounded {
        inner: &mut postcard::Deserializer::from_bytes(bytes),
        room: &Cell::new(bytes_max),
        is_collection: false,
    })
}

/// Stands in for each of serde's roles in turn, and wraps whatever that role hands on.
struct Bounded<'a, T> {
    inner: T,
    room: &'a Cell<usize>,
    /// The fields of a struct or a tuple are part of its own size, and so are not charged.
    is_collection: bool,
}

impl<'a, T> Bounded<'a, T> {
    fn wrap<U>(&self, inner: U, is_collection: bool) -> Bounded<'a, U> {
        Bounded {
            inner,
            room: self.room,
            is_collection,
        }
    }

    /// Charges the next element, if there is room for all the `remaining` ones.
    fn charge<Element, E: Error>(&self, remaining: Option<usize>) -> Result<(), E> {
        let (bytes, remaining) = (size_of::<Element>().max(1), remaining.unwrap_or(1));
        if !self.is_collection || remaining == 0 {
            return Ok(());
        }
        if bytes.saturating_mul(remaining) > self.room.get() {
            return Err(E::custom("too large once parsed"));
        }
        self.room.set(self.room.get() - bytes);
        Ok(())
    }
}

/// Methods that pass their arguments on, with the visitor wrapped.
macro_rules! pass_on {
    ($is_collection:literal: $($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(
            self,
            $($argument: $type,)*
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor, $is_collection);
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

/// The same for values that contain no others, whose visitor needs no wrapping.
macro_rules! pass_on_plain {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(
            self,
            $($argument: $type,)*
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Bounded<'_, D> {
    type Error = D::Error;

    pass_on_plain! {
        deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_unit() deserialize_unit_struct(name: &'static str)
        deserialize_identifier() deserialize_ignored_any()
    }
    pass_on! { true: deserialize_seq() deserialize_map() deserialize_any() }
    pass_on! { false:
        deserialize_option()
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
        deserialize_enum(name: &'static str, variants: Names)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Bounded<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, input: D) -> Result<V::Value, D::Error> {
        let input = self.wrap(input, false);
        self.inner.visit_some(input)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, input: D) -> Result<V::Value, D::Error> {
        let input = self.wrap(input, false);
        self.inner.visit_newtype_struct(input)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<V::Value, A::Error> {
        let elements = self.wrap(elements, self.is_collection);
        self.inner.visit_seq(elements)
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        let entries = self.wrap(entries, self.is_collection);
        self.inner.visit_map(entries)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        let variant = self.wrap(variant, false);
        self.inner.visit_enum(variant)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Bounded<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<S::Value, D::Error> {
        let input = self.wrap(input, false);
        self.inner.deserialize(input)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Bounded<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.charge::<S::Value, _>(self.inner.size_hint())?;
        self.inner.next_element_seed(self.wrap(seed, false))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Bounded<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.charge::<S::Value, _>(self.inner.size_hint())?;
        self.inner.next_key_seed(self.wrap(seed, false))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.charge::<S::Value, _>(None)?;
        self.inner.next_value_seed(self.wrap(seed, false))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Bounded<'a, A> {
    type Error = A::Error;
    type Variant = Bounded<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (name, inner) = self.inner.variant_seed(seed)?;
        let variant = Bounded {
            inner,
            room: self.room,
            is_collection: false,
        };
        Ok((name, variant))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Bounded<'_, A> {
    type Error = A::Error;

    pass_on! { false: tuple_variant(length: usize) struct_variant(fields: Names) }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed, false);
        self.inner.newtype_variant_seed(seed)
    }
}
