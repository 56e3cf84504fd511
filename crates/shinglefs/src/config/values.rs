//! Values that are validated as they are parsed, from a flag or from a configuration file.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shinglefs_protocol::{Address, BLOCK_SIZE_BYTES, ClusterId};

/// Accepts a string or an integer, and parses either as text.
struct TextVisitor<T>(&'static str, fn(&str) -> Result<T>);

impl<T> Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.1(text).map_err(E::custom)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<T, E> {
        self.visit_str(&value.to_string())
    }
}

macro_rules! serialize_as_text {
    ($($name:ty: $expected:literal, $parse:expr;)+) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_any(TextVisitor($expected, $parse))
            }
        }
    )+};
}

serialize_as_text! {
    Size: "a size such as \"512MiB\"", str::parse;
    ZoneSize: "a size such as \"256MiB\"", str::parse;
    Period: "a duration such as \"10m\"", Period::parse_with_unit;
    Endpoint: "an address as \"host:port\"", str::parse;
    HexClusterId: "16 hexadecimal digits", str::parse;
}

/// A positive number of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unit = text.trim().trim_start_matches(|c: char| !c.is_alphabetic());
        ensure!(
            !["Kb", "Mb", "Gb", "Tb"].contains(&unit),
            "{unit} in {text:?} could mean bits or bytes; give bytes, as {}",
            unit.to_uppercase()
        );
        let size = text.trim().parse::<bytesize::ByteSize>().ok();
        size.map(|size| Self(size.0))
            .filter(|size| (1..=1 << 60).contains(&size.0))
            .with_context(|| {
                format!("expected a positive size such as 4096, 512MiB or 20TB, got {text:?}")
            })
    }
}

impl fmt::Display for Size {
    /// Uses the largest binary unit that is exact.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unit_index = (self.0.trailing_zeros() / 10).min(4);
        let unit = ["B", "KiB", "MiB", "GiB", "TiB"][unit_index as usize];
        write!(formatter, "{}{unit}", self.0 >> (10 * unit_index))
    }
}

/// The size of a data zone, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneSize(pub u64);

impl FromStr for ZoneSize {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (size, min, max) = (text.parse::<Size>()?, Size(64 << 10), Size(64 << 30));
        ensure!(
            (min..=max).contains(&size) && size.0.is_multiple_of(BLOCK_SIZE_BYTES as u64),
            "expected a multiple of 4KiB from {min} to {max}, got {size}"
        );
        // `lsblk` prints 256M for 256MiB, and 256,000,000 is also a multiple of 4KiB.
        let unit = text.to_lowercase();
        ensure!(
            !unit.contains(['k', 'm', 'g']) || unit.contains('i'),
            "{text:?} is {} bytes; expected a binary unit, such as 256MiB",
            size.0
        );
        Ok(Self(size.0))
    }
}

impl fmt::Display for ZoneSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Size(self.0).fmt(formatter)
    }
}

/// A duration from one second to ten years. A number without a unit means seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period(pub Duration);

impl Period {
    /// For a value that is usually minutes or days, so that a bare number is ambiguous.
    pub fn parse_with_unit(text: &str) -> Result<Self> {
        ensure!(
            text.trim().parse::<u64>().is_err(),
            "{text} has no unit, expected {text}s, {text}m, {text}h or {text}d"
        );
        text.parse()
    }
}

impl FromStr for Period {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(
            !text
                .split(|c: char| !c.is_alphabetic())
                .any(|unit| unit == "M"),
            "M in {text:?} could mean minutes or months; write m or months"
        );
        let duration = text
            .parse()
            .map(Duration::from_secs)
            .or_else(|_| humantime::parse_duration(text));
        (duration.ok().map(Self))
            .filter(|period| (1..=3650 * 86_400).contains(&period.0.as_secs()))
            .with_context(|| {
                format!("expected a duration from 1s to 3650d, such as 30s or 10m, got {text:?}")
            })
    }
}

impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

/// A `host:port` pair. The host is resolved when it is used.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint(pub Address);

impl FromStr for Endpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && !host.contains([' ', '/'])
                && port.parse::<std::num::NonZeroU16>().is_ok()
        });
        ensure!(
            is_valid,
            "expected host:port with a port from 1 to 65535, got {text:?}"
        );
        Ok(Self(text.into()))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HexClusterId(pub ClusterId);

impl FromStr for HexClusterId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        parse_hex_id(text).map(|id| Self(ClusterId(id)))
    }
}

/// Requires all 16 digits, so that a truncated id or an index is not taken for another id.
pub fn parse_hex_id(text: &str) -> Result<u64> {
    (u64::from_str_radix(text, 16).ok())
        .filter(|_| text.len() == 16)
        .with_context(|| format!("expected 16 hexadecimal digits, got {text:?}"))
}

pub fn format_hex_id(id: u64) -> String {
    format!("{id:016x}")
}

impl fmt::Display for HexClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_hex_id(self.0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_accepts_usual_spellings() {
        for (text, expected) in [
            ("4096", 4096),
            ("512MiB", 512 << 20),
            ("512 mib", 512 << 20),
            ("2Gi", 2 << 30),
            ("1.5GiB", 3 << 29),
            ("20TB", 20_000_000_000_000),
            ("3k", 3000),
        ] {
            let size: Size = text.parse().unwrap();
            assert_eq!(size, Size(expected), "{text}");
            assert_eq!(size.to_string().parse::<Size>().unwrap(), size);
        }
    }

    #[test]
    fn values_reject_invalid_text() {
        for text in ["", "0", "-1", "MiB", "1 parsec", "99999999999999PiB"] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
        assert!("16MB".parse::<ZoneSize>().is_err());
        assert!("0s".parse::<Period>().is_err());
        assert!("storage0".parse::<Endpoint>().is_err());
        assert!("storage0:65536".parse::<Endpoint>().is_err());
    }

    #[test]
    fn values_reject_ambiguous_units() {
        assert!("10Gb".parse::<Size>().is_err());
        for text in ["256M", "256 MB", "1.024g"] {
            assert!(text.parse::<ZoneSize>().is_err(), "{text}");
        }
        for text in ["256MiB", "256 mi", "268435456", "268435456B"] {
            assert_eq!(text.parse::<ZoneSize>().unwrap(), ZoneSize(256 << 20));
        }
        for text in ["10M", "1h 30M", "30"] {
            assert!(Period::parse_with_unit(text).is_err(), "{text}");
        }
        assert!(Period::parse_with_unit("6months").is_ok());
    }

    #[test]
    fn period_without_unit_means_seconds() {
        assert_eq!("600".parse::<Period>().unwrap(), "10m".parse().unwrap());
    }
}
