//! Fixed newstyle negotiation.

use std::collections::BTreeSet;

use pipevol_protocol::{BLOCK_SIZE, MAX_PAYLOAD_BYTES, SnapshotId};
use zerocopy::big_endian::{U16, U32};
use zerocopy::{FromBytes, IntoBytes};

use super::block_status::{ALLOCATION_CONTEXT_ID, BITMAP_CONTEXT_ID, StatusContexts};
use super::wire::*;
use super::{ExportDescription, ProtocolError, Transmission, compute_message_length};

const MAX_OPTION_BYTES: u32 = 64 << 10;
const MAX_OPTION_COUNT: usize = 256;
const EXPORT_NAME_PADDING_BYTES: usize = 124;

/// The one export that a listening socket offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    pub name: String,
    pub size_bytes: u64,
    pub is_read_only: bool,
}

/// What the caller does after it has sent the output of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandshakeStep {
    Continue,
    /// Run a TLS handshake, and continue within TLS.
    StartTls,
    Transmit(Transmission),
    Close,
}

/// An error reply to an option. The negotiation continues after it.
struct OptionError {
    reply_type: u32,
    message: &'static str,
}

const MALFORMED_OPTION: OptionError = OptionError {
    reply_type: REP_ERR_INVALID,
    message: "the option length does not match its contents",
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TlsState {
    Unsupported,
    Required,
    Started,
}

#[derive(Debug)]
pub struct Handshake {
    export: Export,
    aliases: Vec<String>,
    description: Option<ExportDescription>,
    /// The full name of each dirty bitmap's context, and the snapshot that it compares with.
    bitmaps: Vec<(String, SnapshotId)>,
    tls: TlsState,
    offers_multi_conn: bool,
    client_flags: Option<u32>,
    option_count: usize,
    transmission: Transmission,
}

impl Handshake {
    /// Appends the server's greeting to `output`.
    pub fn new(export: Export, output: &mut Vec<u8>) -> Self {
        let greeting = Greeting {
            init_magic: INIT_MAGIC.into(),
            option_magic: OPTION_MAGIC.into(),
            flags: (FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).into(),
        };
        output.extend_from_slice(greeting.as_bytes());
        Self {
            export,
            aliases: vec![String::new()],
            description: None,
            bitmaps: Vec::new(),
            tls: TlsState::Unsupported,
            offers_multi_conn: true,
            client_flags: None,
            option_count: 0,
            transmission: Transmission::default(),
        }
    }

    /// Replaces the other names of the export. At first that is the empty name, of the default export.
    pub fn set_aliases(&mut self, aliases: Vec<String>) {
        self.aliases = aliases;
    }

    pub fn set_description(&mut self, description: ExportDescription) {
        self.description = Some(description);
    }

    /// Offers the differences from the snapshot `base` as the dirty bitmap `name`.
    pub fn add_dirty_bitmap(&mut self, name: &str, base: SnapshotId) {
        self.bitmaps.push((format!("{DIRTY_BITMAP_PREFIX}{name}"), base));
    }

    /// Selects the specification's FORCEDTLS mode. Call it before the first message.
    pub fn require_tls(&mut self) {
        self.tls = TlsState::Required;
    }

    /// For an export that serves one connection at a time. Call it before the first message.
    pub fn disable_multi_conn(&mut self) {
        self.offers_multi_conn = false;
    }

    /// Returns the length of the message that starts `input`, or of its header until that is whole.
    pub fn parse_message_length(&self, input: &[u8]) -> Result<usize, ProtocolError> {
        if self.client_flags.is_none() {
            return Ok(size_of::<U32>());
        }
        let Ok((header, _)) = OptionHeader::ref_from_prefix(input) else {
            return Ok(size_of::<OptionHeader>());
        };
        if header.magic != OPTION_MAGIC {
            return Err(ProtocolError::Magic(header.magic.get()));
        }
        compute_message_length::<OptionHeader>(header.length.get(), MAX_OPTION_BYTES)
    }

    /// Handles exactly one message, and appends its replies to `output`.
    pub fn handle_message(
        &mut self,
        message: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<HandshakeStep, ProtocolError> {
        if self.client_flags.is_none() {
            let flags = U32::read_from_bytes(message).expect("message is the client flags").get();
            if flags & !(FLAG_C_FIXED_NEWSTYLE | FLAG_C_NO_ZEROES) != 0 {
                return Err(ProtocolError::ClientFlags(flags));
            }
            self.client_flags = Some(flags);
            return Ok(HandshakeStep::Continue);
        }
        self.option_count += 1;
        if self.option_count > MAX_OPTION_COUNT {
            return Err(ProtocolError::TooManyOptions(MAX_OPTION_COUNT));
        }
        let (header, data) = OptionHeader::ref_from_prefix(message).expect("message has a header");
        if header.option == OPT_EXPORT_NAME {
            return self.handle_export_name(data, output);
        }
        let mut replies = OptionReplies { option: header.option.get(), output };
        match self.handle_option(OptionData(data), &mut replies) {
            Ok(step) => {
                replies.append_reply(REP_ACK, &[]);
                Ok(step)
            }
            Err(error) => {
                replies.append_reply(error.reply_type, &[error.message.as_bytes()]);
                Ok(HandshakeStep::Continue)
            }
        }
    }

    fn handle_export_name(
        &self,
        name: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<HandshakeStep, ProtocolError> {
        if self.tls == TlsState::Required {
            return Err(ProtocolError::TlsRequired);
        }
        self.check_export_name(name).map_err(|_| ProtocolError::UnknownExport)?;
        output.extend_from_slice(self.build_export_info().as_bytes());
        if self.client_flags.is_some_and(|flags| flags & FLAG_C_NO_ZEROES == 0) {
            output.extend_from_slice(&[0; EXPORT_NAME_PADDING_BYTES]);
        }
        Ok(HandshakeStep::Transmit(self.transmission.clone()))
    }

    /// Appends every reply but the final one.
    fn handle_option(
        &mut self,
        data: OptionData,
        replies: &mut OptionReplies,
    ) -> Result<HandshakeStep, OptionError> {
        match replies.option {
            OPT_ABORT => return Ok(HandshakeStep::Close),
            OPT_STARTTLS if self.tls == TlsState::Required => {
                data.check_end()?;
                self.tls = TlsState::Started;
                return Ok(HandshakeStep::StartTls);
            }
            OPT_STARTTLS if self.tls == TlsState::Started => {
                let message = "TLS has already started";
                return Err(OptionError { reply_type: REP_ERR_INVALID, message });
            }
            _ if self.tls == TlsState::Required => {
                let message = "the export requires TLS";
                return Err(OptionError { reply_type: REP_ERR_TLS_REQD, message });
            }
            OPT_LIST => {
                data.check_end()?;
                let name = self.export.name.as_bytes();
                replies.append_reply(REP_SERVER, &[&(name.len() as u32).to_be_bytes(), name]);
            }
            OPT_INFO => self.describe_export(data, replies)?,
            OPT_GO => {
                self.describe_export(data, replies)?;
                return Ok(HandshakeStep::Transmit(self.transmission.clone()));
            }
            OPT_STRUCTURED_REPLY => {
                data.check_end()?;
                self.transmission.has_structured_replies = true;
            }
            OPT_LIST_META_CONTEXT => self.list_contexts(data, replies)?,
            OPT_SET_META_CONTEXT => self.select_contexts(data, replies)?,
            _ => {
                let message = "the option is not supported";
                return Err(OptionError { reply_type: REP_ERR_UNSUP, message });
            }
        }
        Ok(HandshakeStep::Continue)
    }

    fn describe_export(
        &self,
        mut data: OptionData,
        replies: &mut OptionReplies,
    ) -> Result<(), OptionError> {
        let name = data.take_string()?;
        let request_count = data.take_value::<U16>()?.get();
        let requests = <[U16]>::ref_from_bytes_with_elems(data.0, request_count.into())
            .map_err(|_| MALFORMED_OPTION)?;
        self.check_export_name(name)?;

        let mut append_info = |info_type: u16, info: &[u8]| {
            if info_type == INFO_EXPORT || requests.contains(&info_type.into()) {
                replies.append_reply(REP_INFO, &[&info_type.to_be_bytes(), info]);
            }
        };
        let block_sizes = BlockSizeInfo {
            minimum_bytes: 1.into(),
            preferred_bytes: (BLOCK_SIZE as u32).into(),
            max_payload_bytes: (MAX_PAYLOAD_BYTES as u32).into(),
        };
        append_info(INFO_EXPORT, self.build_export_info().as_bytes());
        append_info(INFO_NAME, self.export.name.as_bytes());
        if let Some(description) = self.description {
            append_info(INFO_DESCRIPTION, description.to_string().as_bytes());
        }
        append_info(INFO_BLOCK_SIZE, block_sizes.as_bytes());
        Ok(())
    }

    fn list_contexts(
        &self,
        data: OptionData,
        replies: &mut OptionReplies,
    ) -> Result<(), OptionError> {
        let queries = self.parse_context_queries(data)?;
        let queries = BTreeSet::from_iter(queries);
        let bitmaps = self.bitmaps.iter().map(|(name, _)| name.as_str());
        for name in [BASE_ALLOCATION].into_iter().chain(bitmaps) {
            // A query that ends at one of the name's colons is a wildcard.
            let prefixes = name.match_indices(':').map(|(index, _)| &name[..=index]);
            if queries.is_empty()
                || prefixes.chain([name]).any(|text| queries.contains(text.as_bytes()))
            {
                replies.append_context(0, name);
            }
        }
        Ok(())
    }

    fn select_contexts(
        &mut self,
        data: OptionData,
        replies: &mut OptionReplies,
    ) -> Result<(), OptionError> {
        // The option replaces the earlier selection even when it fails.
        self.transmission.contexts = StatusContexts::default();
        if !self.transmission.has_structured_replies {
            let message = "metadata contexts require structured replies";
            return Err(OptionError { reply_type: REP_ERR_INVALID, message });
        }
        let queries = BTreeSet::from_iter(self.parse_context_queries(data)?);
        let mut bitmaps = self.bitmaps.iter().filter(|(name, _)| queries.contains(name.as_bytes()));
        let bitmap = bitmaps.next();
        if bitmaps.next().is_some() {
            let message = "a connection can select only one dirty bitmap";
            return Err(OptionError { reply_type: REP_ERR_TOO_BIG, message });
        }
        if queries.contains(BASE_ALLOCATION.as_bytes()) {
            self.transmission.contexts.has_allocation = true;
            replies.append_context(ALLOCATION_CONTEXT_ID, BASE_ALLOCATION);
        }
        if let Some((name, base)) = bitmap {
            self.transmission.contexts.select_bitmap(*base, self.export.size_bytes);
            replies.append_context(BITMAP_CONTEXT_ID, name);
        }
        Ok(())
    }

    fn parse_context_queries<'a>(
        &self,
        mut data: OptionData<'a>,
    ) -> Result<Vec<&'a [u8]>, OptionError> {
        let name = data.take_string()?;
        let query_count = data.take_value::<U32>()?.get();
        let queries = (0..query_count).map(|_| data.take_string()).collect::<Result<_, _>>()?;
        data.check_end()?;
        self.check_export_name(name)?;
        Ok(queries)
    }

    fn check_export_name(&self, name: &[u8]) -> Result<(), OptionError> {
        if self.aliases.iter().chain([&self.export.name]).any(|known| known.as_bytes() == name) {
            return Ok(());
        }
        let message = "no export has this name; use the URI that the attach command prints";
        Err(OptionError { reply_type: REP_ERR_UNKNOWN, message })
    }

    fn build_export_info(&self) -> ExportInfo {
        let mut flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH;
        if self.offers_multi_conn {
            flags |= FLAG_CAN_MULTI_CONN;
        }
        flags |= if self.export.is_read_only {
            FLAG_READ_ONLY
        } else {
            FLAG_SEND_FUA | FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO
        };
        if self.transmission.has_structured_replies {
            flags |= FLAG_SEND_DF;
        }
        ExportInfo { size_bytes: self.export.size_bytes.into(), flags: flags.into() }
    }
}

/// The part of an option's data that is not parsed yet.
struct OptionData<'a>(&'a [u8]);

impl<'a> OptionData<'a> {
    fn take_value<T: FromBytes>(&mut self) -> Result<T, OptionError> {
        let (value, remainder) = T::read_from_prefix(self.0).map_err(|_| MALFORMED_OPTION)?;
        self.0 = remainder;
        Ok(value)
    }

    fn take_string(&mut self) -> Result<&'a [u8], OptionError> {
        let length = self.take_value::<U32>()?.get() as usize;
        let string = self.0.split_off(..length).ok_or(MALFORMED_OPTION)?;
        if length > MAX_STRING_BYTES {
            let message = "a string exceeds the limit of 4096 bytes";
            return Err(OptionError { reply_type: REP_ERR_TOO_BIG, message });
        }
        Ok(string)
    }

    fn check_end(&self) -> Result<(), OptionError> {
        if self.0.is_empty() { Ok(()) } else { Err(MALFORMED_OPTION) }
    }
}

struct OptionReplies<'a> {
    option: u32,
    output: &'a mut Vec<u8>,
}

impl OptionReplies<'_> {
    fn append_reply(&mut self, reply_type: u32, fields: &[&[u8]]) {
        let data = fields.concat();
        let header = OptionReplyHeader {
            magic: OPTION_REPLY_MAGIC.into(),
            option: self.option.into(),
            reply_type: reply_type.into(),
            length: (data.len() as u32).into(),
        };
        self.output.extend_from_slice(header.as_bytes());
        self.output.extend_from_slice(&data);
    }

    fn append_context(&mut self, id: u32, name: &str) {
        self.append_reply(REP_META_CONTEXT, &[&id.to_be_bytes(), name.as_bytes()]);
    }
}
