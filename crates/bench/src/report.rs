//! A benchmark's result, as a readable summary and as JSON.

use std::fmt;

use bytesize::ByteSize;
use clap::ValueEnum;
use serde::Serialize;
use serde_json::{Map, Value};

use crate::settings::Settings;

/// Displays as JSON if the benchmark ran with `--json`, and as a summary otherwise.
#[derive(Debug)]
pub struct Report {
    title: String,
    rows: Vec<(String, String)>,
    fields: Map<String, Value>,
    displays_json: bool,
}

impl Report {
    pub fn with_title(title: String, displays_json: bool) -> Self {
        Self {
            title,
            rows: Vec::new(),
            fields: Map::new(),
            displays_json,
        }
    }

    pub(crate) fn new(
        benchmark: &str,
        settings: &Settings,
        is_local_cluster: bool,
        has_profile_drives: bool,
        displays_json: bool,
    ) -> Self {
        let options = &settings.cluster;
        let is_scale_model = has_profile_drives && options.has_timing_model() && options.scale > 1;
        let mut title = format!(
            "bench {benchmark}, profile {}",
            format_variant(settings.profile)
        );
        if is_scale_model {
            title += &format!(
                " (scale model: bytes divided by {}, no CPU limits)",
                options.scale
            );
        }
        let mut report = Self::with_title(title, displays_json);
        let drives = if has_profile_drives {
            let timing = format_variant(options.drive_model);
            format!(
                "{} x {} emulated drives of {} zones of {}, timing model {timing}",
                options.node_count,
                options.drives_per_node,
                options.zones_per_drive,
                ByteSize(options.zone_size_bytes)
            )
        } else {
            "existing mounts".to_owned()
        };
        report.add_row("drives", drives);
        report.add_row(
            "data",
            format!(
                "filled to {:.0}%, aged by {} times the free space",
                100.0 * settings.fill,
                settings.age
            ),
        );
        report.add_field("benchmark", benchmark);
        report.add_field("is_scale_model", is_scale_model);
        report.add_field("is_local_cluster", is_local_cluster);
        report.add_field("settings", settings);
        report
    }

    pub fn add_row(&mut self, label: &str, text: String) {
        self.rows.push((label.to_owned(), text));
    }

    pub fn add_field(&mut self, name: &str, value: impl Serialize) {
        let value = serde_json::to_value(value).expect("report fields have string keys");
        self.fields.insert(name.to_owned(), value);
    }

    /// Appends the rows of `sections`, and lists their fields under `name`. The fields of a single
    /// section are also those of this report.
    pub(crate) fn add_sections(&mut self, name: &str, sections: Vec<Report>) {
        if let [section] = sections.as_slice() {
            self.fields.extend(section.fields.clone());
        }
        self.add_field(name, sections.iter().map(Self::to_json).collect::<Value>());
        self.rows
            .extend(sections.into_iter().flat_map(|section| section.rows));
    }

    /// Adds the worst and median of `seconds`, which is not empty, and the roofline.
    pub(crate) fn add_times(
        &mut self,
        label: &str,
        mut seconds: Vec<f64>,
        size_bytes: u64,
        roofline_seconds: Option<f64>,
    ) {
        seconds.sort_by(f64::total_cmp);
        let count = seconds.len();
        let (worst, median) = (seconds[count - 1], compute_median(seconds.clone()));
        let rate = format_bytes(size_bytes as f64 / median);
        self.add_row(
            label,
            format!(
                "{worst:.3} s worst of {count}; median {median:.3} s ({rate}/s), best {:.3} s",
                seconds[0]
            ),
        );
        if let Some(roofline) = roofline_seconds {
            self.add_row(
                "roofline",
                format!(
                    "{roofline:.3} s on idle drives and links; the worst is {:.1} times that",
                    worst / roofline
                ),
            );
        }
        self.add_field("worst_seconds", worst);
        self.add_field("median_seconds", median);
        self.add_field("roofline_seconds", roofline_seconds);
    }

    pub fn to_json(&self) -> Value {
        Value::Object(self.fields.clone())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.displays_json {
            return write!(formatter, "{:#}", self.to_json());
        }
        formatter.write_str(&self.title)?;
        self.rows
            .iter()
            .try_for_each(|(label, text)| write!(formatter, "\n  {label:<20}{text}"))
    }
}

/// `values` is not empty.
pub fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}

/// Returns the name that `value` has on the command line.
pub fn format_variant(value: impl ValueEnum) -> String {
    let value = value.to_possible_value().expect("no variant is hidden");
    value.get_name().to_owned()
}

/// Formats a byte count in decimal units.
pub fn format_bytes(bytes: f64) -> String {
    ByteSize(bytes as u64).display().si().to_string()
}

pub fn format_verdict(is_met: bool) -> &'static str {
    if is_met { "met" } else { "MISSED" }
}
