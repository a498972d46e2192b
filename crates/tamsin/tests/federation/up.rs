//! `tamsin up`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, kill_process_group, test_kill_process};
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually};

use crate::TAMSIN;

/// Leaves nothing running, however the test ends.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
    }
}

fn up(cluster: &Cluster, log: impl Into<Stdio>) -> Result<Group> {
    let mut command = cluster.command();
    command
        .arg("up")
        .arg(cluster.dir())
        .process_group(0)
        .stdout(Stdio::piped())
        .stderr(log);
    Ok(Group(command.spawn()?))
}

#[tokio::test]
async fn one_death_is_reported_and_a_signal_stops_the_rest() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(2))?;
    let log = cluster.scratch().join("up.log");
    let mut up = up(&cluster, File::create(&log)?)?;
    let announcements = BufReader::new(up.0.stdout.take().context("no output")?)
        .lines()
        .take(3);
    let pid = |line: String| Pid::from_raw(line.rsplit(' ').next()?.parse().ok()?);
    let nodes: Vec<Pid> = announcements
        .map(|line| pid(line.unwrap()).unwrap())
        .collect();
    let [hub, second, first] = nodes[..] else {
        panic!("not every node was announced")
    };

    kill_process(second, Signal::KILL)?;
    eventually("the report", PATIENCE, || async {
        ensure!(fs::read_to_string(&log)?.contains("site-2 ended (signal: 9"));
        ensure!(cluster.site(1).status().await?.hubs_voting == 1);
        Ok(())
    })
    .await?;

    kill_process(Pid::from_child(&up.0), Signal::TERM)?;
    assert!(up.0.wait()?.success());
    assert!(
        [hub, first]
            .into_iter()
            .all(|node| test_kill_process(node).is_err())
    );
    Ok(())
}

#[tokio::test]
async fn killing_it_leaves_no_node_behind() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(1))?;
    let mut up = up(&cluster, Stdio::null())?;
    eventually("the site", PATIENCE, || async {
        Ok(cluster.site(1).status().await?)
    })
    .await?;

    up.0.kill()?;
    eventually("its end", PATIENCE, || async {
        ensure!(cluster.site(1).status().await.is_err());
        Ok(())
    })
    .await
}
