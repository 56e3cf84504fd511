//! The versions of the rules by which commands are applied; see `docs/internals/format.md`.
//!
//! Invariant: a command has the effect that it had in the release that logged it. The one exception
//! is a log of 8881a29 that 2004859 has continued. That release applied the whole log by its own
//! rules, and its commands refer to the resulting inode ids. So the effect of the commands of
//! [`RulesVersion::V1`] is provisional until the first command of another version follows them.

use std::fmt;

use serde::de::{self, EnumAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shinglefs_protocol::version::VersionRange;

/// Each protocol version has the rules with a number that is this much lower.
const PROTOCOL_VERSION_OFFSET: u16 = 2;

/// A change to the effect of an existing command needs a version that no release has logged.
///
/// It is encoded like the variant of an enum. A binary cannot decode the rules of a later release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RulesVersion(pub(super) u16);

impl RulesVersion {
    /// Release 8881a29.
    pub const V1: Self = Self(1);
    /// Release 2004859.
    pub const V2: Self = Self(2);
    /// Release 15e23cc.
    pub const V3: Self = Self(3);
    /// Release 5349e9c.
    pub const V4: Self = Self(4);
    /// Release c6e99a02.
    pub const V5: Self = Self(5);
    /// Release a4452cf6.
    pub const V6: Self = Self(6);
    /// Protocol version 9, of release 7321e86e.
    pub const V7: Self = Self(7);
    /// Protocol version 10.
    pub const V8: Self = Self(8);

    /// For the schema in `docs/format`.
    const NAMES: &[&str] = &["V1", "V2", "V3", "V4", "V5", "V6", "V7", "V8"];

    /// Returns the rules of the supported protocol version that is closest to `version`.
    pub fn from_protocol_version(version: u16) -> Self {
        let supported = VersionRange::get_supported();
        Self(version.clamp(supported.min, supported.max) - PROTOCOL_VERSION_OFFSET)
    }
}

/// The oldest rules that this binary logs.
impl Default for RulesVersion {
    fn default() -> Self {
        Self::from_protocol_version(0)
    }
}

impl Serialize for RulesVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("V{}", self.0))
    }
}

impl<'de> Deserialize<'de> for RulesVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("RulesVersion", Self::NAMES, RulesVersionVisitor)
    }
}

struct RulesVersionVisitor;

impl<'de> Visitor<'de> for RulesVersionVisitor {
    type Value = RulesVersion;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a rules version")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<RulesVersion, A::Error> {
        let (name, variant): (String, _) = access.variant()?;
        variant.unit_variant()?;
        let RulesVersion(latest) = RulesVersion::from_protocol_version(u16::MAX);
        let number = name.strip_prefix('V').and_then(|text| text.parse().ok());
        let number = number.filter(|number| (1..=latest).contains(number));
        number.map(RulesVersion).ok_or_else(|| {
            de::Error::custom(format!(
                "the rules version is {name}, but this binary supports V1 to V{latest}"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::codec;

    use super::*;

    #[test]
    fn rules_of_a_later_release_are_refused_with_both_versions() {
        let RulesVersion(latest) = RulesVersion::from_protocol_version(u16::MAX);
        assert_eq!(codec::encode(&RulesVersion::V7), codec::encode("V7"));
        let result = codec::decode::<RulesVersion>(&codec::encode(&RulesVersion(latest + 1)));
        let expected = format!(
            "is V{}, but this binary supports V1 to V{latest}",
            latest + 1
        );
        assert!(result.unwrap_err().to_string().ends_with(&expected));
    }
}
