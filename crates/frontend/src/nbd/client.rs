//! The client's side of fixed newstyle negotiation, on a blocking stream.

use std::io::{self, Read, Write};

use zerocopy::{FromBytes, IntoBytes};

use super::wire::*;

const MAX_OPTION_REPLY_BYTES: usize = 2 * MAX_STRING_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum NegotiationError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("protocol error: {0}")]
    Protocol(String),
    #[error("the server refused the export: {0}")]
    Refused(String),
}

/// The answer to `NBD_OPT_INFO` or `NBD_OPT_GO`.
pub struct ExportDetails {
    pub info: ExportInfo,
    pub description: Option<String>,
}

/// Returns whether the server supports the fixed newstyle.
pub fn answer_greeting(stream: &mut (impl Read + Write)) -> Result<bool, NegotiationError> {
    let greeting: Greeting = read_message(stream)?;
    if greeting.init_magic != INIT_MAGIC || greeting.option_magic != OPTION_MAGIC {
        return Err(NegotiationError::Protocol("expected an NBD newstyle greeting".into()));
    }
    let is_fixed = greeting.flags.get() & FLAG_FIXED_NEWSTYLE != 0;
    stream.write_all(&if is_fixed { FLAG_C_FIXED_NEWSTYLE } else { 0 }.to_be_bytes())?;
    Ok(is_fixed)
}

/// `option` is `OPT_INFO` or `OPT_GO`. Returns `None` if the server does not support it.
pub fn request_export(
    stream: &mut (impl Read + Write),
    option: u32,
    name: &str,
) -> Result<Option<ExportDetails>, NegotiationError> {
    let info_requests = [1, INFO_DESCRIPTION].map(u16::to_be_bytes).concat();
    let request = [&(name.len() as u32).to_be_bytes(), name.as_bytes(), &info_requests].concat();
    send_option(stream, option, &request)?;
    let (mut info, mut description) = (None, None);
    loop {
        match read_option_reply(stream)? {
            (REP_ACK, _) => {
                let message = format!("option {option} returned no NBD_INFO_EXPORT");
                let info = info.ok_or(NegotiationError::Protocol(message))?;
                return Ok(Some(ExportDetails { info, description }));
            }
            (REP_INFO, data) => {
                if let Some(data) = data.strip_prefix(&INFO_EXPORT.to_be_bytes()) {
                    info = ExportInfo::read_from_bytes(data).ok();
                } else if let Some(data) = data.strip_prefix(&INFO_DESCRIPTION.to_be_bytes()) {
                    description = Some(String::from_utf8_lossy(data).into());
                }
            }
            (REP_ERR_UNSUP, _) => return Ok(None),
            (reply_type, data) => {
                return Err(NegotiationError::Refused(format_error_reply(reply_type, &data)));
            }
        }
    }
}

/// Returns the type and the data of the reply.
pub fn read_option_reply(stream: &mut impl Read) -> Result<(u32, Vec<u8>), NegotiationError> {
    let header: OptionReplyHeader = read_message(stream)?;
    let length = header.length.get() as usize;
    if header.magic != OPTION_REPLY_MAGIC || length > MAX_OPTION_REPLY_BYTES {
        return Err(NegotiationError::Protocol(format!("invalid option reply {header:?}")));
    }
    let mut data = vec![0; length];
    stream.read_exact(&mut data)?;
    Ok((header.reply_type.get(), data))
}

pub fn format_error_reply(reply_type: u32, data: &[u8]) -> String {
    format!("{:?} (error {reply_type:#x})", String::from_utf8_lossy(data))
}

pub fn send_option(stream: &mut impl Write, option: u32, data: &[u8]) -> io::Result<()> {
    stream.write_all(&[OptionHeader::new(option, data.len() as u32).as_bytes(), data].concat())
}

pub fn read_message<M: FromBytes + IntoBytes>(stream: &mut impl Read) -> io::Result<M> {
    let mut message = M::new_zeroed();
    stream.read_exact(message.as_mut_bytes())?;
    Ok(message)
}
