//! The usual AWS settings: the `AWS_*` variables first, then a profile in `~/.aws`, and then the
//! role of the container or the machine. Every process uses its own, and never sends them on.
//! A profile's keys are read for each request, so they can be rotated under a running process.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};
use object_store::{ClientConfigKey, CredentialProvider, RetryConfig};
use std::env;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

/// A request may move a large chunk through a slow port.
const REQUEST_TIMEOUT: &str = "10m";
/// A connection on which nothing has arrived for this long is given up.
const READ_TIMEOUT: &str = "2m";
const MAX_RETRIES: usize = 6;
/// The settings by which a profile gets its keys from elsewhere, whatever keys it has itself.
const OVERRULING_SETTINGS: [&str; 3] = ["role_arn", "sso_session", "sso_start_url"];
/// Those that show that a profile without a pair of keys was meant to have one.
const INCOMPLETE_SETTINGS: [&str; 4] =
    ["credential_process", "login_session", "aws_access_key_id", "aws_secret_access_key"];

/// A named section of the credentials file and of the configuration file.
#[derive(Debug)]
struct Profile {
    name: String,
    files: Vec<PathBuf>,
}

impl Profile {
    fn of_this_process() -> Profile {
        let name = env::var("AWS_PROFILE").ok().filter(|name| !name.is_empty());
        let files = [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")];
        let files = files.into_iter().filter_map(|(variable, name)| {
            let usual = || Some(env::home_dir()?.join(".aws").join(name));
            env::var_os(variable).map(PathBuf::from).or_else(usual)
        });
        Profile { name: name.unwrap_or_else(|| "default".into()), files: files.collect() }
    }

    fn texts(&self) -> Vec<String> {
        self.files.iter().filter_map(|path| std::fs::read_to_string(path).ok()).collect()
    }

    /// The three parts of a credential must come from one file.
    fn keys(&self) -> Option<AwsCredential> {
        self.texts().iter().find_map(|text| {
            let find = |name| setting(text, &self.name, name).map(String::from);
            let (key_id, secret_key) = (find("aws_access_key_id")?, find("aws_secret_access_key")?);
            Some(AwsCredential { key_id, secret_key, token: find("aws_session_token") })
        })
    }

    /// Refuses a profile that stands for another identity than its own keys or the machine's role.
    fn check_identity(&self) -> Result<(), String> {
        let texts = self.texts();
        let has_keys = self.keys().is_some();
        let incomplete = INCOMPLETE_SETTINGS.into_iter().filter(|_| !has_keys);
        let is_set =
            |name: &&str| texts.iter().any(|text| setting(text, &self.name, name).is_some());
        let Some(setting) = OVERRULING_SETTINGS.into_iter().chain(incomplete).find(is_set) else {
            return Ok(());
        };
        let name = &self.name;
        Err(format!(
            "the AWS profile {name} has {setting}, but Sluice can use only a profile's own pair of \
             keys; set the variables that `aws configure export-credentials --profile {name} \
             --format env` prints, or name another profile in AWS_PROFILE"
        ))
    }
}

#[derive(Debug)]
struct ProfileKeys {
    profile: Profile,
    /// They serve while the file is being written anew.
    latest: Mutex<Arc<AwsCredential>>,
}

#[async_trait::async_trait]
impl CredentialProvider for ProfileKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(keys) = self.profile.keys() {
            *latest = Arc::new(keys);
        }
        Ok(latest.clone())
    }
}

/// Fails if `AWS_PROFILE` names no profile or the profile's keys cannot be had, since the machine's role is then not what was meant.
pub fn builder() -> Result<AmazonS3Builder, String> {
    let (mut builder, profile) = (AmazonS3Builder::from_env(), Profile::of_this_process());
    let texts = profile.texts();
    let mut sections = texts.iter().flat_map(|text| text.lines()).filter_map(section);
    if profile.name != "default" && !sections.any(|name| name == profile.name) {
        let files = Vec::from_iter(profile.files.iter().map(|path| path.display().to_string()));
        return Err(format!(
            "AWS_PROFILE is {}, but no such profile can be read in {}",
            profile.name,
            files.join(" or ")
        ));
    }
    let from_profile = |name| texts.iter().find_map(|text| setting(text, &profile.name, name));
    let mut defaults =
        vec![(Key::Region, from_profile("region")), (Key::Endpoint, from_profile("endpoint_url"))];
    if builder.get_config_value(&Key::AccessKeyId).is_none() {
        // Unsigned requests, as to a public bucket, have no identity.
        let is_unsigned = builder.get_config_value(&Key::SkipSignature).is_some_and(|word| {
            ["1", "true", "on", "yes", "y"].contains(&&*word.to_ascii_lowercase())
        });
        if !is_unsigned {
            profile.check_identity()?;
        }
        if let Some(keys) = profile.keys() {
            let latest = Mutex::new(Arc::new(keys));
            builder = builder.with_credentials(Arc::new(ProfileKeys { profile, latest }));
        }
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
    Ok(builder.with_retry(RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() }))
}

/// The profile whose section this line begins.
fn section(line: &str) -> Option<&str> {
    let (name, _comment) = line.trim().strip_prefix('[')?.split_once(']')?;
    Some(name.trim().strip_prefix("profile ").unwrap_or(name).trim())
}

/// A value from the profile's section of a credentials or configuration file.
fn setting<'a>(text: &'a str, profile: &str, name: &str) -> Option<&'a str> {
    let mut is_in_profile = false;
    text.lines().map(str::trim).find_map(|line| {
        is_in_profile = section(line).map_or(is_in_profile, |name| name == profile);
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
