//! The text of `NBD_INFO_DESCRIPTION`, by which a client that reconnects recognizes its export.

use std::fmt;

use pipevol_protocol::{ExportId, VolumeId};

const PREFIX: &str = "pipevol ";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportDescription {
    pub volume: VolumeId,
    pub export: ExportId,
    pub io_timeout_ms: u64,
}

impl ExportDescription {
    /// Ignores unknown keys, so that a later release can add some.
    pub fn parse(text: &str) -> Option<Self> {
        let pairs = text.strip_prefix(PREFIX)?.split(' ').filter_map(|pair| pair.split_once('='));
        let find_value = |key| Some(pairs.clone().find(|pair| pair.0 == key)?.1);
        Some(Self {
            volume: find_value("volume")?.parse().ok()?,
            export: ExportId(find_value("export")?.parse().ok()?),
            io_timeout_ms: find_value("io_timeout_ms")?.parse().ok()?,
        })
    }
}

impl fmt::Display for ExportDescription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { volume, export: ExportId(export), io_timeout_ms } = self;
        write!(formatter, "{PREFIX}volume={volume} export={export} io_timeout_ms={io_timeout_ms}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn description_tolerates_new_keys_but_no_missing_one() {
        let description =
            ExportDescription { volume: VolumeId(7), export: ExportId(3), io_timeout_ms: 500 };
        let text = description.to_string();
        assert_eq!(ExportDescription::parse(&format!("{text} new=1")), Some(description));
        assert_eq!(ExportDescription::parse(&text.replace("export=3 ", "")), None);
        assert_eq!(ExportDescription::parse("a disk of another server"), None);
    }
}
