//! TLS configurations that identify a peer by the subject of its certificate, never by its address.

use std::fmt;
use std::path::Path;
use std::sync::{Arc, LazyLock, RwLock};
use std::time::Duration;

use pipevol_files::read_text_file;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::{TLS12, TLS13};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    ServerConfig, SignatureScheme, SupportedProtocolVersion,
};
use webpki::{EndEntityCert, KeyUsage};

use crate::authority::parse_issue_time_ms;
use crate::credentials::encode_hex;
use crate::{ApiError, Claims, ErrorCode, EtcdConfig, Grant, NodeRole, Subject};

/// The data path's record layer implements only AES-128-GCM.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    ];
    // rustls prefers P-384 in any order. That takes most of a handshake's CPU time, and is stronger than the cipher
    // and the certificates. A restarted controller makes about 100 handshakes while its clients wait.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..build_ring_provider() })
});

#[expect(deprecated, reason = "ring has no post-quantum key exchange; see docs/security.md")]
fn build_ring_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// Lets libraries that build their own TLS configuration use the same provider, with all of its cipher suites.
pub fn install_tls_provider() {
    // This fails only if the provider is already installed.
    let _ = build_ring_provider().install_default();
}

/// A certificate, its key and the CA's certificate. A renewal applies to the next handshake of
/// every clone and of every configuration built from one.
#[derive(Clone, Debug)]
pub struct TlsCredential {
    current: Arc<RwLock<Arc<CertifiedKey>>>,
    ca_certificate: Arc<CertificateDer<'static>>,
}

impl TlsCredential {
    pub fn load(path: &Path) -> Result<Self, ApiError> {
        let text = read_text_file(path).map_err(create_credential_error);
        text.and_then(|text| Self::from_pem(&text))
            .map_err(|error| error.code.with_message(format!("{}: {error}", path.display())))
    }

    pub fn from_pem(text: &str) -> Result<Self, ApiError> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        let chain = chain.map_err(create_credential_error)?;
        let Some(ca_certificate) = chain.get(1).cloned().map(Arc::new) else {
            return Err(create_credential_error("expected a certificate and that of the CA"));
        };
        let key =
            PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(create_credential_error)?;
        let key = CertifiedKey::from_der(chain, key, &PROVIDER).map_err(create_credential_error)?;
        Ok(Self { current: Arc::new(RwLock::new(Arc::new(key))), ca_certificate })
    }

    /// Keeps the present certificate if the new one is not valid by this host's clock.
    pub fn replace_certificate(&self, pem: &str) -> Result<(), ApiError> {
        let renewed = Self::from_pem(pem)?;
        renewed.verify_certificate()?;
        *self.current.write().expect("no panic occurs under this lock") = renewed.get_key();
        Ok(())
    }

    /// Whether `renewed` expires sooner, and not because the lifetime was lowered. One of the two was
    /// then issued under a wrong date, and `renewed` may have expired once the clocks are right.
    pub(crate) fn is_backdated_renewal(&self, renewed: &Self) -> bool {
        let [issued_at_ms, renewed_at_ms] =
            [self, renewed].map(|credential| parse_issue_time_ms(&credential.get_key().cert[0]));
        renewed.get_expiry_time_ms() < self.get_expiry_time_ms()
            && (issued_at_ms.is_none() || renewed_at_ms < issued_at_ms)
    }

    pub(crate) fn format_subject(&self) -> String {
        Claims::from_certificate(&self.get_key().cert[0])
            .map_or(String::new(), |claims| claims.subject.format_uri())
    }

    pub fn list_tls_names(&self) -> Vec<String> {
        Claims::from_certificate(&self.get_key().cert[0])
            .map_or(Vec::new(), |claims| claims.tls_names)
    }

    /// Unix time.
    pub fn get_expiry_time_ms(&self) -> Option<u64> {
        // webpki exposes the validity period only in the error for an expired certificate.
        let (key, end_of_time) = (self.get_key(), UnixTime::since_unix_epoch(Duration::MAX));
        let certificate = EndEntityCert::try_from(&key.cert[0]).ok()?;
        let usage = KeyUsage::client_auth();
        match certificate.verify_for_usage(&[], &[], &[], end_of_time, usage, None, None).err()? {
            webpki::Error::CertExpired { not_after, .. } => Some(not_after.as_secs() * 1000),
            _ => None,
        }
    }

    pub fn is_grant_signed(&self, grant: &Grant<'_>, signature: &[u8]) -> bool {
        let (algorithm, text) = (webpki::ring::ECDSA_P256_SHA256, grant.format_signed_text());
        EndEntityCert::try_from(&*self.ca_certificate)
            .and_then(|authority| authority.verify_signature(algorithm, text.as_bytes(), signature))
            .is_ok()
    }

    pub fn build_client_config(&self, is_allowed: impl SubjectFilter) -> ClientConfig {
        let mut config = build_anonymous_config(self.build_verifier(is_allowed));
        config.client_auth_cert_resolver = Arc::new(self.clone());
        config
    }

    /// Requires a client certificate.
    pub fn build_server_config(&self, is_allowed: impl SubjectFilter) -> Arc<ServerConfig> {
        self.build_verifying_server_config(self.build_verifier(is_allowed), &[&TLS13])
    }

    /// Also allows TLS 1.2, which the NBD specification requires and `nbd-client` uses.
    pub fn build_nbd_server_config(&self, is_allowed: impl SubjectFilter) -> Arc<ServerConfig> {
        self.build_verifying_server_config(self.build_verifier(is_allowed), &[&TLS13, &TLS12])
    }

    /// Also accepts a client without a certificate, since a joining node has none yet.
    pub fn build_api_server_config(&self) -> Arc<ServerConfig> {
        let verifier = self.build_verifier(|_: &Subject| true);
        self.build_verifying_server_config(
            PeerVerifier { is_mandatory: false, ..verifier },
            &[&TLS13],
        )
    }

    pub(crate) fn verify_certificate(&self) -> Result<(), ApiError> {
        self.build_verifier(|_: &Subject| true)
            .verify_peer(&self.get_key().cert[0], &[], UnixTime::now(), KeyUsage::client_auth())
            .map_err(create_credential_error)
    }

    fn build_verifying_server_config(
        &self,
        verifier: PeerVerifier,
        versions: &[&'static SupportedProtocolVersion],
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(versions)
            .expect("the provider supports both TLS versions")
            .with_client_cert_verifier(Arc::new(verifier))
            .with_cert_resolver(Arc::new(self.clone()));
        // A resumed session would skip the checks of expiry and revocation.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.require_ems = true;
        config.enable_secret_extraction = true;
        Arc::new(config)
    }

    fn build_verifier(&self, is_allowed: impl SubjectFilter) -> PeerVerifier {
        let authority = TrustedAuthority::Certificate(self.ca_certificate.clone());
        PeerVerifier { authority, is_allowed: Box::new(is_allowed), is_mandatory: true }
    }

    fn get_key(&self) -> Arc<CertifiedKey> {
        self.current.read().expect("no panic occurs under this lock").clone()
    }
}

impl ResolvesServerCert for TlsCredential {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }
}

impl ResolvesClientCert for TlsCredential {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// Decides whether the holder of a valid certificate may be the peer of a connection.
pub trait SubjectFilter: Fn(&Subject) -> bool + Send + Sync + 'static {}

impl<F: Fn(&Subject) -> bool + Send + Sync + 'static> SubjectFilter for F {}

pub fn allow_role(role: NodeRole) -> impl SubjectFilter {
    move |subject: &Subject| matches!(subject, Subject::Node(node) if node.role == role)
}

/// For a joining node, which knows only the fingerprint of the CA.
pub(crate) fn build_joining_config(ca_fingerprint: &str) -> ClientConfig {
    build_anonymous_config(PeerVerifier {
        authority: TrustedAuthority::Fingerprint(ca_fingerprint.into()),
        is_allowed: Box::new(allow_role(NodeRole::Manager)),
        is_mandatory: true,
    })
}

fn build_anonymous_config(verifier: PeerVerifier) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.enable_secret_extraction = true;
    config
}

impl EtcdConfig {
    pub(crate) fn build_tls_config(&self) -> Result<ClientConfig, Box<dyn std::error::Error>> {
        if self.certificate_file.is_some() != self.key_file.is_some() {
            return Err("certificate_file and key_file must be set together".into());
        }
        let credential_files = self.certificate_file.as_deref().zip(self.key_file.as_deref());
        load_client_tls_config(self.ca_file.as_deref(), credential_files)
    }
}

/// For etcd and NBD servers. Verifies host names, trusts only `ca_file`, and allows TLS 1.2, the
/// highest in etcd 3.4. `credential_files` are the client's certificate and key.
pub fn load_client_tls_config(
    ca_file: Option<&Path>,
    credential_files: Option<(&Path, &Path)>,
) -> Result<ClientConfig, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    if let Some(path) = ca_file {
        load_pem_objects(path)?.into_iter().try_for_each(|root| roots.add(root))?;
    }
    let builder = ClientConfig::builder_with_provider(build_ring_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let Some((certificate_path, key_path)) = credential_files else {
        return Ok(builder.with_no_client_auth());
    };
    let key = load_pem_objects(key_path)?.swap_remove(0);
    Ok(builder.with_client_auth_cert(load_pem_objects(certificate_path)?, key)?)
}

/// The result is not empty.
fn load_pem_objects<T: PemObject>(path: &Path) -> Result<Vec<T>, String> {
    let load_objects = || {
        let text = read_text_file(path).map_err(pem::Error::Io)?;
        let objects: Vec<T> = T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
        if objects.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(objects) }
    };
    load_objects().map_err(|error| format!("{}: {error}", path.display()))
}

/// SHA-256, in hexadecimal.
pub(crate) fn compute_fingerprint(certificate: &CertificateDer<'_>) -> String {
    encode_hex(ring::digest::digest(&ring::digest::SHA256, certificate).as_ref())
}

fn create_credential_error(cause: impl fmt::Display) -> ApiError {
    ErrorCode::InvalidArgument.with_message(format!("invalid TLS credential: {cause}"))
}

enum TrustedAuthority {
    Certificate(Arc<CertificateDer<'static>>),
    /// The peer supplies the certificate.
    Fingerprint(String),
}

struct PeerVerifier {
    authority: TrustedAuthority,
    is_allowed: Box<dyn SubjectFilter>,
    is_mandatory: bool,
}

impl fmt::Debug for PeerVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PeerVerifier")
    }
}

impl PeerVerifier {
    fn verify_peer(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
        usage: KeyUsage,
    ) -> Result<(), Error> {
        let ca_certificate = match &self.authority {
            TrustedAuthority::Certificate(trusted) => &**trusted,
            TrustedAuthority::Fingerprint(expected) => (chain.iter())
                .find(|candidate| compute_fingerprint(candidate) == *expected)
                .ok_or(CertificateError::UnknownIssuer)?,
        };
        let verify_chain = || {
            let anchors = [webpki::anchor_from_trusted_cert(ca_certificate)?];
            let algorithms = PROVIDER.signature_verification_algorithms.all;
            let parsed = EndEntityCert::try_from(certificate)?;
            parsed.verify_for_usage(algorithms, &anchors, &[], now, usage, None, None).map(drop)
        };
        verify_chain().map_err(|error| match error {
            webpki::Error::CertExpired { .. } => CertificateError::Expired,
            webpki::Error::CertNotValidYet { .. } => CertificateError::NotValidYet,
            _ => CertificateError::UnknownIssuer,
        })?;
        match Claims::from_certificate(certificate) {
            Some(claims) if (self.is_allowed)(&claims.subject) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls12_signature(message, certificate, signature, algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ECDSA_NISTP256_SHA256]
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_peer(certificate, chain, now, KeyUsage::server_auth())?;
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PeerVerifier {
    define_signature_methods!();

    fn client_auth_mandatory(&self) -> bool {
        self.is_mandatory
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_peer(certificate, chain, now, KeyUsage::client_auth())?;
        Ok(ClientCertVerified::assertion())
    }
}
