//! Where a run is, as its supervisor says before it forks the trainer.

use serde::{Deserialize, Serialize};

/// With its separators, a run's name then fits a file's.
const FIELD_BYTES_MAX: usize = 48;
const HOST_BYTES_MAX: usize = 64;

/// `whereabouts` in python/src/tamsin/machine.py describes the fields.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The number of its scratch folder, which its processes carry as a mark.
    pub number: u64,
    #[serde(default)]
    pub on_ray: bool,
    pub host: String,
    machine: String,
    boot: String,
    space: String,
}

impl Whereabouts {
    /// As a site keeps it: under its address if it is on Ray, and fit for a file's name and a screen.
    pub fn checked(mut self, ray_address: Option<String>) -> Option<Self> {
        self.on_ray = ray_address.is_some();
        let host = ray_address.unwrap_or(self.host);
        let host = host.chars().map(|c| if is_plain(c) { c } else { '-' });
        self.host = host.take(HOST_BYTES_MAX).collect();
        let fits = |field: &&String| field.len() <= FIELD_BYTES_MAX && field.chars().all(is_plain);
        let is_mark = self.number >> 61 == 1;
        (is_mark && [&self.machine, &self.boot, &self.space].iter().all(fits)).then_some(self)
    }

    pub fn name(&self) -> String {
        let Self {
            number,
            host,
            machine,
            boot,
            space,
            ..
        } = self;
        let way = if self.on_ray { "ray" } else { "command" };
        format!("{number}_{way}_{host}_{machine}_{boot}_{space}")
    }

    pub fn from_name(name: &str) -> Option<Self> {
        let [number, way, host, machine, boot, space] =
            Vec::from_iter(name.split('_')).try_into().ok()?;
        Some(Self {
            number: number.parse().ok()?,
            on_ray: way == "ray",
            host: host.into(),
            machine: machine.into(),
            boot: boot.into(),
            space: space.into(),
        })
    }
}

#[cfg(target_os = "linux")]
impl Whereabouts {
    /// Whether this process has started it, and can end its processes and remove its folder.
    pub fn is_here(&self) -> bool {
        let is_own = |(boot, space)| self.boot == boot && self.space == space;
        !self.on_ray && crate::leftovers::boot_and_space().is_ok_and(is_own)
    }

    /// Whether the site's next process will end it without being told of it.
    pub fn ends_with_a_restart(&self) -> bool {
        self.is_here() && crate::leftovers::has_own_mark(self.number)
    }

    /// Whether it was here, and nothing is left of it now.
    pub fn sweep_if_here(&self) -> bool {
        self.is_here() && crate::leftovers::end_run(self.number).is_ok()
    }
}

/// Workers run only on Linux.
#[cfg(not(target_os = "linux"))]
impl Whereabouts {
    pub fn is_here(&self) -> bool {
        false
    }

    pub fn ends_with_a_restart(&self) -> bool {
        false
    }

    pub fn sweep_if_here(&self) -> bool {
        false
    }
}

fn is_plain(c: char) -> bool {
    c.is_ascii_alphanumeric() || ".:-".contains(c)
}
