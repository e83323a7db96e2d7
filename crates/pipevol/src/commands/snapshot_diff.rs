//! `pipevol snapshot diff`. It prints each page as it arrives, because a diff can have millions of ranges.

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use pipevol::units::format_size;
use pipevol_api::{Client, DiffQuery};
use pipevol_protocol::ChangedRange;

use super::Context;
use super::snapshot::SnapshotName;
use crate::terminal::{format_count, show_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "VOLUME@OLDER")]
    older: SnapshotName,
    #[arg(value_name = "VOLUME@NEWER")]
    newer: SnapshotName,
    /// Print only the total
    #[arg(long)]
    summary: bool,
}

pub async fn run(arguments: Arguments, client: &Client, context: &Context) -> Result<()> {
    let Arguments { older, newer, summary } = arguments;
    ensure!(
        older.volume == newer.volume,
        "{older} and {newer} belong to different volumes; only snapshots of one volume can be compared"
    );
    let mut printer = DiffPrinter::new(context.json, !summary);
    let (mut query, mut percent) = (DiffQuery { base: older.snapshot.clone(), after: None }, 0);
    loop {
        let request = client.get_diff_page(&newer.volume, &newer.snapshot, &query);
        let page =
            show_progress(format!("Comparing {older} with {newer}: {percent}%"), request).await?;
        percent = page.end_offset * 100 / page.size_bytes.max(1);
        page.ranges.into_iter().try_for_each(|range| printer.add_range(range))?;
        printer.output.flush()?;
        query.after = page.next;
        if query.after.is_none() {
            return Ok(printer.finish_output()?);
        }
    }
}

struct DiffPrinter {
    output: BufWriter<io::Stdout>,
    is_json: bool,
    prints_ranges: bool,
    /// The next page may continue it.
    last_range: Option<ChangedRange>,
    range_count: usize,
    changed_bytes: u64,
}

impl DiffPrinter {
    fn new(is_json: bool, prints_ranges: bool) -> Self {
        let output = BufWriter::with_capacity(1 << 16, io::stdout());
        Self { output, is_json, prints_ranges, last_range: None, range_count: 0, changed_bytes: 0 }
    }

    fn add_range(&mut self, range: ChangedRange) -> io::Result<()> {
        if self.last_range.as_mut().is_some_and(|last| last.try_extend(range)) {
            return Ok(());
        }
        self.last_range.replace(range).map_or(Ok(()), |previous| self.print_range(previous))
    }

    fn print_range(&mut self, range: ChangedRange) -> io::Result<()> {
        let is_first = self.range_count == 0;
        self.range_count += 1;
        self.changed_bytes += range.length;
        if !self.prints_ranges {
            Ok(())
        } else if self.is_json {
            self.output.write_all(if is_first {
                b"{\n  \"ranges\": [\n    "
            } else {
                b",\n    "
            })?;
            Ok(serde_json::to_writer(&mut self.output, &range)?)
        } else {
            if is_first {
                writeln!(self.output, "{:<15}{:<15}CONTENT", "OFFSET", "LENGTH")?;
            }
            let content = if range.is_zero { "zero" } else { "data" };
            writeln!(self.output, "{:<15}{:<15}{content}", range.offset, range.length)
        }
    }

    fn finish_output(mut self) -> io::Result<()> {
        self.last_range.take().map_or(Ok(()), |range| self.print_range(range))?;
        let Self { mut output, changed_bytes, range_count, .. } = self;
        if self.is_json {
            let prefix = match (self.prints_ranges, range_count) {
                (false, _) => "{",
                (true, 0) => "{\n  \"ranges\": [],",
                (true, _) => "\n  ],",
            };
            writeln!(output, "{prefix}\n  \"changed_bytes\": {changed_bytes}\n}}")?;
        } else {
            let (size, ranges) = (format_size(changed_bytes), format_count(range_count, "range"));
            writeln!(output, "{size} changed, in {ranges}")?;
        }
        output.flush()
    }
}
