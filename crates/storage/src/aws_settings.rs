//! The usual AWS settings: the `AWS_*` variables first, then a profile in `~/.aws`, and then the
//! role of the container or the machine. Every process uses its own, and never sends them on.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{ClientConfigKey, RetryConfig};
use std::env;
use std::path::PathBuf;

/// A request may move a large chunk through a slow port.
const REQUEST_TIMEOUT: &str = "10m";
/// A connection on which nothing has arrived for this long is given up.
const READ_TIMEOUT: &str = "2m";
const MAX_RETRIES: usize = 6;

pub fn builder() -> AmazonS3Builder {
    let mut builder = AmazonS3Builder::from_env();
    let profile = env::var("AWS_PROFILE").unwrap_or_else(|_| "default".into());
    let files = [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")];
    let texts = files.map(|(variable, name)| {
        let usual = || Some(env::home_dir()?.join(".aws").join(name));
        let path = env::var_os(variable).map(PathBuf::from).or_else(usual);
        path.and_then(|path| std::fs::read_to_string(path).ok()).unwrap_or_default()
    });
    let from_profile = |name| texts.iter().find_map(|text| setting(text, &profile, name));
    let mut defaults =
        vec![(Key::Region, from_profile("region")), (Key::Endpoint, from_profile("endpoint_url"))];
    // The three parts of a credential must come from one place.
    if builder.get_config_value(&Key::AccessKeyId).is_none() {
        defaults.extend([
            (Key::AccessKeyId, from_profile("aws_access_key_id")),
            (Key::SecretAccessKey, from_profile("aws_secret_access_key")),
            (Key::Token, from_profile("aws_session_token")),
        ]);
    }
    defaults.push((Key::Client(ClientConfigKey::ReadTimeout), Some(READ_TIMEOUT)));
    for (key, value) in defaults {
        if let (None, Some(value)) = (builder.get_config_value(&key), value) {
            builder = builder.with_config(key, value);
        }
    }
    if env::var_os("AWS_TIMEOUT").is_none() {
        builder = builder.with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    }
    // As with the AWS command line, naming an `http://` endpoint is consent enough.
    let endpoints = [Key::Endpoint, Key::S3Endpoint].map(|key| builder.get_config_value(&key));
    if endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    // Only a request that deletes one object can be given a condition.
    builder =
        builder.with_disable_bulk_delete(true).with_http_connector(crate::if_match::Connector);
    builder.with_retry(RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() })
}

/// A value from the profile's section of a credentials or configuration file.
fn setting<'a>(text: &'a str, profile: &str, name: &str) -> Option<&'a str> {
    let mut is_in_profile = false;
    text.lines().map(str::trim).find_map(|line| {
        if let Some(section) = line.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            is_in_profile = section.strip_prefix("profile ").unwrap_or(section).trim() == profile;
        }
        let (key, value) = line.split_once('=')?;
        (is_in_profile && key.trim() == name).then(|| value.trim())
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_setting_comes_from_the_named_profile_alone() {
        let text = "[default]\nregion = a\n\n[profile lab]\n# region = b\nregion=c\n[other]\nkey=d";
        let find = |profile, name| super::setting(text, profile, name);
        assert_eq!([find("default", "region"), find("lab", "region")], [Some("a"), Some("c")]);
        assert_eq!(find("lab", "key"), None);
    }
}
