//! Controller and replica daemons.
