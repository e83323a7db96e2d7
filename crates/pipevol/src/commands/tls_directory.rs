//! The client credential of one export, under the file names that libnbd and QEMU expect.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use pipevol_api::{Claims, IssuedCredential, NBD_CREDENTIAL_FILE_NAMES};
use pipevol_files::{create_private_directory, replace_private_file};

const EXPORT_NAME_FILE_NAME: &str = "export-name";

/// Call it before the attach, so that an unusable `directory` leaves nothing attached.
pub fn prepare_tls_directory(directory: &Path, export_name: &str) -> Result<()> {
    let paths = NBD_CREDENTIAL_FILE_NAMES.map(|name| directory.join(name));
    let [_, certificate_path, _] = &paths;
    let may_overwrite = match fs::read_to_string(directory.join(EXPORT_NAME_FILE_NAME)) {
        Ok(stored_name) => stored_name.trim() == export_name,
        Err(_) if !paths.iter().any(|path| path.exists()) => true,
        // Earlier versions stored no name.
        Err(_) => fs::read(certificate_path).is_ok_and(|pem| Claims::from_pem(&pem).is_some()),
    };
    ensure!(
        may_overwrite,
        "{} holds a credential that is not for {export_name}; pass another --tls-dir, or delete \
         that directory",
        directory.display()
    );
    Ok(create_private_directory(directory)?)
}

pub fn save_credential(
    directory: &Path,
    export_name: &str,
    credential: &IssuedCredential,
) -> Result<()> {
    replace_private_file(&directory.join(EXPORT_NAME_FILE_NAME), export_name)?;
    let IssuedCredential { ca_certificate, certificate, private_key } = credential;
    let contents = [ca_certificate, certificate, private_key.expose()];
    for (name, pem) in NBD_CREDENTIAL_FILE_NAMES.into_iter().zip(contents) {
        replace_private_file(&directory.join(name), pem)?;
    }
    Ok(())
}
