//! The page, from the files in `page/`. They are built into the program, and load nothing from
//! elsewhere.
//!
//! A report is the same page with one job's data, the style and the script written into it.

use crate::JobView;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use std::io::Read;

const HTML: &str = include_str!("../page/index.html");
const SAVED: &str = r#"<script id="saved" type="application/json">"#;
const STYLE: &str = include_str!("../page/style.css");
const SCRIPT: &str = concat!(
    "'use strict';\n",
    include_str!("../page/words.js"),
    include_str!("../page/plot.js"),
    include_str!("../page/charts.js"),
    include_str!("../page/workers.js"),
    include_str!("../page/samples.js"),
    include_str!("../page/job.js"),
    include_str!("../page/cluster.js"),
    include_str!("../page/main.js"),
);

pub(crate) fn routes() -> Router {
    Router::new()
        .route("/", get(Html(HTML)))
        .route("/style.css", get(([(CONTENT_TYPE, "text/css; charset=utf-8")], STYLE)))
        .route("/script.js", get(([(CONTENT_TYPE, "text/javascript; charset=utf-8")], SCRIPT)))
}

/// What a report says of a job's samples. The default is for a kind of job that has none.
#[derive(Debug, Default)]
pub struct Samples {
    /// The text of `--sample-stats`.
    pub table: Option<String>,
    /// What could not be judged, or why there is no table.
    pub warnings: Vec<String>,
}

impl Samples {
    /// No table, for this reason.
    pub fn missing(why: impl std::fmt::Display) -> Samples {
        Samples { table: None, warnings: vec![format!("the samples are not shown: {why}")] }
    }
}

/// One HTML file that shows a job, and needs nothing else.
pub fn report(view: &JobView, samples: Samples) -> String {
    // Names and error messages come from users, and must not be able to end the element that holds
    // them.
    let mut data = serde_json::json!(view);
    data["samples"] = samples.table.into();
    data["sample_warnings"] = samples.warnings.into();
    let data = data.to_string().replace('<', "\\u003c");
    let scripts = format!("{SAVED}{data}</script>\n<script>{SCRIPT}</script>");
    HTML.replace(r#"<link rel="stylesheet" href="style.css">"#, &format!("<style>{STYLE}</style>"))
        .replace(r#"<script src="script.js"></script>"#, &scripts)
}

/// Whether a file begins as a [`report`] does.
pub fn is_report(file: impl Read) -> bool {
    let mut head = Vec::new();
    file.take(1 << 20).read_to_end(&mut head).is_ok()
        && String::from_utf8_lossy(&head).contains(SAVED)
}
