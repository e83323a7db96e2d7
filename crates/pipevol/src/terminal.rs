//! Tables, prompts and progress. Results go to stdout, and everything else to stderr.

use std::borrow::Cow;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Result, ensure};
use console::{Alignment, measure_text_width, pad_str};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use pipevol::units::{format_count, format_time};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;

/// Without a terminal, long work prints a line at this interval.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

/// Left-aligned columns.
#[derive(Default)]
pub struct Table {
    rows: Vec<Vec<String>>,
    widths: Vec<usize>,
}

impl Table {
    pub fn new(header: &[&str]) -> Self {
        let mut table = Self::default();
        table.add_row(header);
        table
    }

    /// One row for each label and value.
    pub fn from_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> Self {
        let mut table = Self::default();
        fields.into_iter().for_each(|(label, value)| table.add_row([format!("{label}:"), value]));
        table
    }

    pub fn add_row(&mut self, cells: impl IntoIterator<Item: ToString>) {
        let row: Vec<_> =
            cells.into_iter().map(|cell| escape_controls(&cell.to_string())).collect();
        self.widths.resize(self.widths.len().max(row.len()), 0);
        for (width, cell) in self.widths.iter_mut().zip(&row) {
            *width = measure_text_width(cell).max(*width);
        }
        self.rows.push(row);
    }

    /// Keeps the column widths, so that later rows align with those already printed.
    pub fn clear_rows(&mut self) {
        self.rows.clear();
    }

    pub fn print(&self) {
        print!("{}", self.render());
    }

    pub fn render(&self) -> String {
        let render_row = |row: &Vec<String>| {
            let cells = row.iter().zip(&self.widths);
            let cells = cells.map(|(cell, width)| pad_str(cell, width + 2, Alignment::Left, None));
            format!("{}\n", cells.collect::<String>().trim_end())
        };
        self.rows.iter().map(render_row).collect()
    }
}

/// Keeps a label or a message from starting a new row or an escape sequence.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats a table cell that may have no value.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Quotes `text` for a command that the user may paste into a shell.
pub fn quote_argument(text: impl ToString) -> String {
    format!("'{}'", text.to_string().replace('\'', r"'\''"))
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}

/// Whether the reader of a pipe has exited, which ends a command that prints indefinitely.
pub fn is_stdout_closed() -> bool {
    let stdout = io::stdout();
    let mut descriptors = [PollFd::new(&stdout, PollFlags::empty())];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
}

#[derive(clap::Args)]
pub struct Confirmation {
    /// Do not ask for confirmation
    #[arg(long, short)]
    pub yes: bool,
}

impl Confirmation {
    pub fn confirm(&self, question: &str) -> Result<()> {
        confirm(question, self.yes)
    }
}

/// Asks `question`, which says what would be lost, and fails unless the user agrees.
pub fn confirm(question: &str, assumes_yes: bool) -> Result<()> {
    if assumes_yes {
        return Ok(());
    }
    ensure!(
        io::stdin().is_terminal(),
        "confirmation is required, but stdin is not a terminal; pass --yes to confirm:\n{question}"
    );
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    let is_confirmed = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
    ensure!(is_confirmed, "cancelled; nothing was changed");
    Ok(())
}

/// Shows `message` and the elapsed time until the result is dropped, if stderr is a terminal.
pub fn start_spinner(message: impl Into<Cow<'static, str>>) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})");
    let spinner = ProgressBar::new_spinner()
        .with_style(style.expect("the template is valid"))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

/// Replaces the message of `spinner`. Without a terminal, prints each new message as a line.
pub fn report_progress(spinner: &ProgressBar, message: String) {
    if spinner.is_hidden() && spinner.message() != message {
        eprintln!("{message}");
    }
    spinner.set_message(message);
}

/// Adds a bar to `spinner`, or updates it.
pub fn show_bar(spinner: &ProgressBar, completed_count: usize, total_count: usize) {
    let style = ProgressStyle::with_template("{spinner} [{bar:24}] {elapsed} {wide_msg}");
    spinner.set_style(style.expect("the template is valid").progress_chars("=> "));
    spinner.set_length(total_count as u64);
    spinner.set_position(completed_count as u64);
}

/// Shows `message` and the elapsed time while `work` runs.
pub async fn show_progress<T>(message: String, work: impl Future<Output = T>) -> T {
    let spinner = start_spinner(escape_controls(&message));
    let mut work = std::pin::pin!(work);
    loop {
        if let Ok(output) = tokio::time::timeout(PROGRESS_LINE_INTERVAL, &mut work).await {
            return output;
        }
        if spinner.is_hidden() {
            eprintln!("{} ({}s)", spinner.message(), spinner.elapsed().as_secs());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns_and_escapes_control_characters() {
        let mut table = Table::new(&["NAME", "RACK"]);
        table.add_row(["réplica-1", "a\nb\x1b[2J"]);
        assert_eq!(table.render(), "NAME       RACK\nréplica-1  a\\nb\\u{1b}[2J\n");
    }
}
