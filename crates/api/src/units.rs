//! Sizes, durations, times and counts as they appear on the command line.

use std::time::{Duration, UNIX_EPOCH};

const PREFIXES: [&str; 6] = ["", "K", "M", "G", "T", "P"];
const MAX_FRACTION_DIGITS: usize = 15;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseUnitError {
    #[error("expected a size such as 50G, 50GiB (both binary), 50GB (decimal) or 4096 (bytes)")]
    InvalidSize,
    #[error("the size exceeds {} bytes", u64::MAX)]
    SizeOverflow,
    #[error("expected a duration with a unit, such as 100us, 50ms or 30s")]
    InvalidDuration,
    #[error("the duration exceeds 365 days")]
    DurationOverflow,
}

/// Parses a size in any letter case. A fraction of a byte rounds up.
pub fn parse_size(text: &str) -> Result<u64, ParseUnitError> {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let multiplier = parse_multiplier(&text[number.len()..]).ok_or(ParseUnitError::InvalidSize)?;
    let (whole, fraction) = number.trim_end().split_once('.').unwrap_or((number.trim_end(), ""));
    let digits = format!("{whole}{fraction}");
    let is_decimal = !whole.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    if !is_decimal || fraction.len() > MAX_FRACTION_DIGITS {
        return Err(ParseUnitError::InvalidSize);
    }
    let divisor = 10_u128.pow(fraction.len() as u32);
    let scaled = digits.parse::<u128>().ok().and_then(|value| value.checked_mul(multiplier));
    scaled
        .and_then(|value| u64::try_from(value.div_ceil(divisor)).ok())
        .ok_or(ParseUnitError::SizeOverflow)
}

fn parse_multiplier(unit: &str) -> Option<u128> {
    let unit = unit.to_ascii_uppercase();
    let (prefix, base) =
        match (unit.strip_suffix("IB").or(unit.strip_suffix('I')), unit.strip_suffix('B')) {
            (Some(""), _) => return None,
            (Some(prefix), _) => (prefix, 1024_u128),
            (None, Some(prefix)) => (prefix, 1000),
            (None, None) => (unit.as_str(), 1024),
        };
    let exponent = PREFIXES.iter().position(|candidate| *candidate == prefix)?;
    Some(base.pow(exponent as u32))
}

/// Formats a size in binary units, with at most one decimal.
pub fn format_size(size_bytes: u64) -> String {
    let exponent = (size_bytes.max(1).ilog(1024) as usize).min(PREFIXES.len() - 1);
    if exponent == 0 {
        return format!("{size_bytes} B");
    }
    let number = format!("{:.1}", size_bytes as f64 / 1024_f64.powi(exponent as i32));
    format!("{} {}iB", number.trim_end_matches(".0"), PREFIXES[exponent])
}

/// Parses a duration that is short enough to add to any `Instant`.
pub fn parse_duration(text: &str) -> Result<Duration, ParseUnitError> {
    // humantime would read `10M` as ten months.
    match humantime::parse_duration(&text.to_ascii_lowercase()) {
        Ok(duration) if duration <= Duration::from_hours(365 * 24) => Ok(duration),
        Ok(_) => Err(ParseUnitError::DurationOverflow),
        Err(_) => Err(ParseUnitError::InvalidDuration),
    }
}

pub fn format_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_time_ms)).to_string()
}

/// Formats a count and a noun whose plural ends in "s".
pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_binary_and_decimal_sizes_in_any_case() {
        for text in
            ["50G", "50g", "50GiB", "50gib", "50Gi", "50 GiB", "53687091200", "53687091200b"]
        {
            assert_eq!(parse_size(text), Ok(50 << 30), "{text}");
        }
        assert_eq!(parse_size("50gB"), Ok(50_000_000_000));
        assert_eq!(parse_size("1.5T"), Ok(3 << 39));
        assert_eq!(parse_size("0.0001K"), Ok(1));
    }

    #[test]
    fn rejects_malformed_and_overflowing_sizes() {
        for text in ["", "G", "-1", "+1", "1.2.3", "1e3", "5X", "5iB", "5GG", ".5G", "５G"] {
            assert_eq!(parse_size(text), Err(ParseUnitError::InvalidSize), "{text}");
        }
        for text in ["16384P", &"9".repeat(100)] {
            assert_eq!(parse_size(text), Err(ParseUnitError::SizeOverflow), "{text}");
        }
    }

    #[test]
    fn formats_sizes_in_binary_units() {
        let formatted = [0, 1023, 1024, 1536, 50 << 30, u64::MAX].map(format_size);
        assert_eq!(formatted, ["0 B", "1023 B", "1 KiB", "1.5 KiB", "50 GiB", "16384 PiB"]);
    }

    #[test]
    fn parses_bounded_durations() {
        assert_eq!(parse_duration("100us"), Ok(Duration::from_micros(100)));
        assert_eq!(parse_duration("10M"), Ok(Duration::from_secs(600)));
        assert_eq!(parse_duration("30"), Err(ParseUnitError::InvalidDuration));
        assert_eq!(parse_duration("400days"), Err(ParseUnitError::DurationOverflow));
    }
}
