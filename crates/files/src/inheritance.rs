//! State that a process passes through `execve`: JSON in which a descriptor is its number.
//!
//! Every descriptor that a value of this process owns has `FD_CLOEXEC`, except the three standard ones. One
//! without that flag therefore has no owner, and a claim sets the flag, so that it succeeds only once.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, RawFd};

use rustix::io::{FdFlags, fcntl_getfd, fcntl_setfd};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

const FIRST_NONSTANDARD_DESCRIPTOR: RawFd = 3;

/// Serialize it only through [`release_inheritance`].
#[derive(Debug)]
pub struct InheritedFile(pub File);

impl InheritedFile {
    pub fn duplicate_descriptor(descriptor: impl AsFd) -> io::Result<Self> {
        Ok(Self(descriptor.as_fd().try_clone_to_owned()?.into()))
    }
}

impl Serialize for InheritedFile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        fcntl_setfd(&self.0, FdFlags::empty()).map_err(ser::Error::custom)?;
        self.0.as_raw_fd().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for InheritedFile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = RawFd::deserialize(deserializer)?;
        let create_error = || de::Error::custom(format!("descriptor {number} was not inherited"));
        if number < FIRST_NONSTANDARD_DESCRIPTOR {
            return Err(create_error());
        }
        // SAFETY: `number` is not -1, and `F_GETFD` only fails if it is closed.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        if fcntl_getfd(descriptor) != Ok(FdFlags::empty()) {
            return Err(create_error());
        }
        fcntl_setfd(descriptor, FdFlags::CLOEXEC).map_err(de::Error::custom)?;
        // SAFETY: the descriptor is open, and had no owner.
        Ok(Self(unsafe { File::from_raw_fd(number) }))
    }
}

/// Keeps each [`InheritedFile`] of `state` open, also across `execve`, until [`claim_inheritance`].
/// It leaks the memory of `state`.
pub fn release_inheritance(state: impl Serialize) -> String {
    let text = serde_json::to_string(&state).expect("the state has a JSON encoding");
    std::mem::forget(state);
    text
}

/// `text` is the result of [`release_inheritance`], in this process or before its `execve`.
pub fn claim_inheritance<T: DeserializeOwned>(text: &str) -> io::Result<T> {
    Ok(serde_json::from_str(text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_released_descriptor_can_be_claimed_and_only_once() {
        let file = tempfile::tempfile().unwrap();
        for number in [-1, 1, file.as_raw_fd(), RawFd::MAX] {
            assert!(claim_inheritance::<InheritedFile>(&number.to_string()).is_err(), "{number}");
        }
        file.set_len(7).unwrap();
        let text = release_inheritance(InheritedFile(file));
        let claimed: InheritedFile = claim_inheritance(&text).unwrap();
        assert_eq!(claimed.0.metadata().unwrap().len(), 7);
        assert!(claim_inheritance::<InheritedFile>(&text).is_err());
    }
}
