//! The cluster's certificate authority (CA), and what its certificates and grants state.

use std::time::{Duration, SystemTime};

use pipevol_protocol::{Epoch, ExportId, VolumeId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType, SigningKey, date_time_ymd,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::tls::compute_fingerprint;
use crate::{ApiError, ErrorCode, NodeIdentity, RecordKey, Secret, get_unix_time_ms};

/// Where libnbd and QEMU expect the CA's certificate, the client's certificate and its key.
pub const NBD_CREDENTIAL_FILE_NAMES: [&str; 3] =
    ["ca-cert.pem", "client-cert.pem", "client-key.pem"];

const MAX_TLS_NAMES: usize = 16;
const NODE_URI_PREFIX: &str = "pipevol:node:";
const PLUGIN_URI_PREFIX: &str = "pipevol:plugin:";
const EXPORT_URI_PREFIX: &str = "pipevol:export:";
const OPERATOR_URI: &str = "pipevol:operator";
const TLS_NAME_URI_PREFIX: &str = "pipevol:name:";
/// The Unix time of issue, in milliseconds. `not_before` is far earlier, so that a slow clock accepts it.
const ISSUE_TIME_URI_PREFIX: &str = "pipevol:issued:";

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    Node(NodeIdentity),
    /// The CSI plugin on the host of this controller node.
    NodePlugin(NodeIdentity),
    /// A client of the API. Its token decides its role.
    Operator,
    /// A client of one attachment of one volume or snapshot.
    ExportClient {
        volume: VolumeId,
        export_id: ExportId,
    },
}

impl Subject {
    pub(crate) fn format_uri(&self) -> String {
        match self {
            Self::Node(identity) => format!("{NODE_URI_PREFIX}{identity}"),
            Self::NodePlugin(identity) => format!("{PLUGIN_URI_PREFIX}{identity}"),
            Self::Operator => OPERATOR_URI.into(),
            Self::ExportClient { volume, export_id } => {
                format!("{EXPORT_URI_PREFIX}{volume}:{export_id}")
            }
        }
    }

    fn parse_uri(uri: &str) -> Option<Self> {
        if let Some(identity) = uri.strip_prefix(NODE_URI_PREFIX) {
            NodeIdentity::parse(identity).map(Self::Node)
        } else if let Some(identity) = uri.strip_prefix(PLUGIN_URI_PREFIX) {
            NodeIdentity::parse(identity).map(Self::NodePlugin)
        } else if let Some(export) = uri.strip_prefix(EXPORT_URI_PREFIX) {
            let (volume, id) = export.split_once(':')?;
            Some(Self::ExportClient {
                volume: volume.parse().ok()?,
                export_id: ExportId(id.parse().ok()?),
            })
        } else {
            (uri == OPERATOR_URI).then_some(Self::Operator)
        }
    }
}

/// A certificate holds these as URIs among its subject alternative names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    pub subject: Subject,
    /// The host names and IP addresses that curl and NBD clients verify. Nodes ignore them.
    pub tls_names: Vec<String>,
}

impl From<Subject> for Claims {
    fn from(subject: Subject) -> Self {
        Self { subject, tls_names: Vec::new() }
    }
}

impl Claims {
    /// Does not verify the certificate.
    pub fn from_pem(pem: &[u8]) -> Option<Self> {
        Self::from_certificate(&CertificateDer::from_pem_slice(pem).ok()?)
    }

    /// Does not verify the certificate.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
        let subject = parsed.valid_uri_names().find_map(Subject::parse_uri)?;
        let names =
            parsed.valid_uri_names().filter_map(|uri| uri.strip_prefix(TLS_NAME_URI_PREFIX));
        Some(Self { subject, tls_names: names.map(String::from).collect() })
    }
}

/// Absent in a certificate from before release 0.6.0. Does not verify the certificate.
pub(crate) fn parse_issue_time_ms(certificate: &CertificateDer<'_>) -> Option<u64> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    parsed.valid_uri_names().find_map(|uri| uri.strip_prefix(ISSUE_TIME_URI_PREFIX)?.parse().ok())
}

/// The permission of one controller node to open the replicas of a volume in one epoch. It needs
/// no expiry time, because the next owner fences that epoch.
pub struct Grant<'a> {
    pub controller: &'a NodeIdentity,
    pub volume: VolumeId,
    pub epoch: Epoch,
}

impl Grant<'_> {
    /// The text is not valid DER, so its signature cannot be that of a certificate.
    pub(crate) fn format_signed_text(&self) -> String {
        format!("pipevol grant {} {} {}", self.controller, self.volume, self.epoch)
    }
}

/// Each field is in PEM format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IssuedCredential {
    pub certificate: String,
    pub ca_certificate: String,
    pub private_key: Secret,
}

impl IssuedCredential {
    /// The contents of a credential file.
    pub fn format_pem(&self) -> String {
        [&self.certificate, &self.ca_certificate, self.private_key.expose()].concat()
    }
}

/// Each field is in PEM format.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateAuthority {
    certificate: String,
    private_key: Secret,
}

impl CertificateAuthority {
    pub fn generate() -> Self {
        let key = generate_key();
        let certificate =
            build_ca_parameters().self_signed(&key).expect("the parameters are valid");
        Self { certificate: certificate.pem(), private_key: Secret::new(key.serialize_pem()) }
    }

    pub fn validate(&self) -> Result<(), ApiError> {
        let issued = self.issue_credential(&Subject::Operator.into(), None)?;
        crate::TlsCredential::from_pem(&issued.format_pem())?.verify_certificate()
    }

    pub fn compute_fingerprint(&self) -> Result<String, ApiError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes());
        Ok(compute_fingerprint(&certificate.map_err(create_signing_error)?))
    }

    /// Without a `lifetime`, the certificate is valid for as long as the CA.
    pub fn issue_credential(
        &self,
        claims: &Claims,
        lifetime: Option<Duration>,
    ) -> Result<IssuedCredential, ApiError> {
        validate_tls_names(&claims.tls_names)?;
        let (key, issuer) = (generate_key(), Issuer::new(build_ca_parameters(), self.parse_key()?));
        let certificate = build_leaf_parameters(claims, lifetime)
            .and_then(|parameters| parameters.signed_by(&key, &issuer));
        Ok(IssuedCredential {
            certificate: certificate.map_err(create_signing_error)?.pem(),
            ca_certificate: self.certificate.clone(),
            private_key: Secret::new(key.serialize_pem()),
        })
    }

    pub fn sign_grant(&self, grant: &Grant<'_>) -> Result<Vec<u8>, ApiError> {
        self.parse_key()?.sign(grant.format_signed_text().as_bytes()).map_err(create_signing_error)
    }

    /// Unlike the tokens and `node_key`, the CA's key never changes.
    pub fn derive_record_key(&self) -> Result<RecordKey, ApiError> {
        Ok(RecordKey::new(self.parse_key()?.serialized_der()))
    }

    fn parse_key(&self) -> Result<KeyPair, ApiError> {
        KeyPair::from_pem(self.private_key.expose()).map_err(create_signing_error)
    }
}

fn generate_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("the system has a random number source")
}

/// Validity starts in the past, so that a peer with a slow clock accepts a new certificate.
fn build_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = date_time_ymd(2000, 1, 1);
    parameters.not_after = date_time_ymd(2200, 1, 1);
    parameters
}

fn build_ca_parameters() -> CertificateParams {
    let mut parameters = build_parameters("pipevol CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    parameters
}

fn build_leaf_parameters(
    claims: &Claims,
    lifetime: Option<Duration>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = build_parameters("pipevol");
    parameters.subject_alt_names = CertificateParams::new(&claims.tls_names[..])?.subject_alt_names;
    let name_uris = claims.tls_names.iter().map(|name| format!("{TLS_NAME_URI_PREFIX}{name}"));
    let issue_time_uri = format!("{ISSUE_TIME_URI_PREFIX}{}", get_unix_time_ms());
    for uri in name_uris.chain([claims.subject.format_uri(), issue_time_uri]) {
        parameters.subject_alt_names.push(SanType::URI(uri.try_into()?));
    }
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    if matches!(claims.subject, Subject::Node(_)) {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    if let Some(lifetime) = lifetime {
        parameters.not_after =
            (SystemTime::now() + lifetime).min(parameters.not_after.into()).into();
    }
    Ok(parameters)
}

fn validate_tls_names(names: &[String]) -> Result<(), ApiError> {
    let is_valid = |name: &String| ServerName::try_from(name.as_str()).is_ok();
    if names.len() <= MAX_TLS_NAMES && names.iter().all(is_valid) {
        return Ok(());
    }
    Err(ErrorCode::InvalidArgument.with_message(format!(
        "a certificate can have at most {MAX_TLS_NAMES} TLS names, each a host name or an IP address"
    )))
}

fn create_signing_error(cause: impl std::fmt::Display) -> ApiError {
    ErrorCode::Internal.with_message(format!("cannot sign with credentials.authority: {cause}"))
}
