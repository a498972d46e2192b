//! A learner in Python worker processes. Needs the environment that scripts/test makes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tamsin_client::shapes::State;
use tamsin_learn::worth::is_held_out;
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};
use tempfile::TempDir;

use crate::TAMSIN;
use crate::changeover::model;
use crate::support::{LARGER_LAYOUT, Region, SMALL_LAYOUT, fenced, stays};

const SOURCE: &str = include_str!("learners/flaky.py");

/// A copy of the flaky learner that a test can change, and the file that tells it how to fail.
pub struct Flaky(TempDir);

impl Flaky {
    pub fn new() -> Result<Self> {
        let flaky = Self(tempfile::tempdir()?);
        fs::write(flaky.file("flaky.py"), SOURCE)?;
        Ok(flaky)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self) -> String {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let (root, folder) = (root.display(), self.0.path().display());
        format!(
            "env 'FAULT={folder}/fault' 'TAMSIN_WRITABLE={folder}' 'PYTHONPATH={root}/python/src' \
             '{root}/target/venv/bin/python' -m tamsin.worker '{folder}/flaky.py'"
        )
    }

    fn has_workers(&self) -> bool {
        let script = self.file("flaky.py");
        let mut commands = fs::read_dir("/proc")
            .unwrap()
            .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
        commands.any(|command| command.split('\0').any(|word| script == Path::new(word)))
    }

    pub fn spec(&self, sites: usize) -> Spec {
        Spec::new(sites).with(["--worker", &self.command()])
    }
}

async fn has_trouble(cluster: &Cluster, words: &str) -> Result<()> {
    let says_so = || async {
        let trouble = cluster.site(1).status().await?.trouble;
        ensure!(
            trouble
                .as_ref()
                .is_some_and(|trouble| trouble.contains(words)),
            "{trouble:?}"
        );
        Ok(())
    };
    eventually(format!("the status to say {words:?}"), PATIENCE, says_so).await
}

/// One hospital, whose base serves while its worker fails.
async fn launch_for_trouble(flaky: &Flaky) -> Result<Region> {
    let region = Region::init_larger(flaky.spec(1))?;
    region.need_no_members()?;
    region.fill().await?;
    Ok(region)
}

/// Erases `patient` while training fails with `words`, and requires that it completes only after
/// `mend`.
async fn erase_through_trouble(
    cluster: &Region,
    patient: u32,
    words: &str,
    mend: impl FnOnce() -> std::io::Result<()>,
) -> Result<()> {
    let site = cluster.site(1);
    let ids = erase(site, &[cluster.population.id(patient)]).await?;
    has_trouble(cluster, words).await?;
    assert_eq!(fenced(site, ids[0]).await?.state, State::Fenced);
    site.predict(&cluster.population.held_out(0).rows).await?;
    assert_eq!(site.erasure(ids[0]).await?.waiting_for, ["site-1"]);
    mend()?;
    complete(site, &ids).await?;
    cluster.settle().await?;
    assert_eq!(site.status().await?.trouble, None);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_failing_worker_delays_an_erasure_and_leaves_it_exact() -> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = launch_for_trouble(&flaky).await?;
    let faults = [
        ("crash", "crashed"),
        ("nan", "not finite"),
        ("raise", "ValueError at flaky.py"),
        ("hang", "hung while"),
    ];
    for (patient, (fault, words)) in (0..).zip(faults) {
        let timeout = |from: &str, to: &str| {
            cluster.edit("site-1", "workers.toml", |text| text.replace(from, to))
        };
        if fault == "hang" {
            // The timeout applies to workers that start from now on.
            timeout("\"10m\"", "\"2s\"")?;
            cluster.kill("site-1");
            cluster.start_all().await?;
        }
        fs::write(flaky.file("fault"), fault)?;
        let mend = || {
            timeout("\"2s\"", "\"10m\"")
                .map_err(std::io::Error::other)
                .and(fs::remove_file(flaky.file("fault")))
        };
        erase_through_trouble(&cluster, patient, words, mend).await?;
    }
    assert!(
        !cluster.log("site-1").contains("chatter"),
        "what a learner prints may hold records"
    );
    assert_eq!(
        cluster
            .twin_without(&cluster.first(4))
            .await?
            .settle()
            .await?,
        cluster.settle().await?
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_site_refuses_to_train_with_changed_code_and_serves_without_python() -> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = launch_for_trouble(&flaky).await?;
    let before = cluster.settle().await?;
    cluster.kill("site-1");
    fs::write(flaky.file("flaky.py"), SOURCE.replace("0.9 *", "0.8 *"))?;
    cluster.start_all().await?;
    assert_eq!(cluster.settle().await?, before);

    let mend = || fs::write(flaky.file("flaky.py"), SOURCE);
    erase_through_trouble(&cluster, 0, "the learner has changed: flaky.py is", mend).await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_site_refuses_other_pretrained_weights_even_from_a_worker_that_is_running() -> Result<()>
{
    let flaky = Flaky::new()?;
    let pretrain = |weight| fs::write(flaky.file("pretrained.txt"), weight);
    pretrain("0.01")?;
    let cluster = launch_for_trouble(&flaky).await?;
    pretrain("0.02")?;
    erase_through_trouble(
        &cluster,
        0,
        "the learner has changed: sample model is",
        || pretrain("0.01"),
    )
    .await?;
    assert_eq!(
        cluster
            .twin_without(&cluster.first(1))
            .await?
            .settle()
            .await?,
        cluster.settle().await?
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_proposed_learner_runs_only_where_the_site_has_installed_it() -> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = Region::init_larger(Spec::new(2))?;
    cluster.need_no_members()?;
    cluster.fill().await?;
    model(
        &cluster,
        "propose",
        &[
            "--worker",
            &flaky.command(),
            LARGER_LAYOUT[0],
            LARGER_LAYOUT[1],
        ],
    )
    .await?;
    let told = || async {
        let stragglers = cluster.site(1).model().await?.waiting_for;
        ensure!(
            stragglers
                .iter()
                .filter(|site| site.reason.contains("learner install"))
                .count()
                == 2
        );
        Ok(())
    };
    eventually("both sites to say what they lack", PATIENCE, told).await?;
    // A candidate that has seen nobody holds up no erasure.
    cluster.forget(&cluster.first(5)).await?;

    let sites = ["site-1", "site-2"].map(|site| cluster.dir().join(site));
    assert!(
        cluster
            .command()
            .args(["learner", "install", &flaky.command()])
            .args(sites)
            .output()?
            .status
            .success()
    );
    model(&cluster, "switch", &["--wait"]).await?;
    cluster.forget(&cluster.first(10)).await?;
    assert_eq!(
        cluster.site(2).model().await?.serving.plan.learner,
        "python"
    );
    cluster
        .site(2)
        .predict(&cluster.population.held_out(0).rows)
        .await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_hanging_candidate_holds_up_no_erasure_and_its_workers_end_with_it_or_with_the_site()
-> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = Region::launch(Spec::new(1).with(SMALL_LAYOUT)).await?;
    let mut install = cluster.command();
    assert!(
        install
            .args(["learner", "install", &flaky.command()])
            .arg(cluster.dir().join("site-1"))
            .output()?
            .status
            .success()
    );
    let has_workers = async |wanted: bool| {
        let is_so = || async {
            ensure!(flaky.has_workers() == wanted);
            Ok(())
        };
        eventually(
            format!("the presence of workers to be {wanted}"),
            PATIENCE,
            is_so,
        )
        .await
    };
    fs::write(flaky.file("fault"), "hang")?;
    let hangs = async || {
        let has_said_so = || async { Ok(fs::remove_file(flaky.file("fault.hanging"))?) };
        eventually("a worker to hang in mid-slice", PATIENCE, has_said_so).await
    };
    model(&cluster, "propose", &["--worker", &flaky.command()]).await?;
    hangs().await?;
    cluster.forget(&cluster.first(5)).await?;
    has_workers(true).await?;
    model(&cluster, "abandon", &[]).await?;
    has_workers(false).await?;

    _ = fs::remove_file(flaky.file("fault.hanging"));
    model(&cluster, "propose", &["--worker", &flaky.command()]).await?;
    hangs().await?;
    // The site alone, and not its process group.
    let site = cluster.pid("site-1").unwrap().to_string();
    assert!(
        std::process::Command::new("sh")
            .args(["-c", "kill -9 $0", &site])
            .status()?
            .success()
    );
    has_workers(false).await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn erasures_do_not_end_a_candidates_workers_while_they_start() -> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = Region::launch(Spec::new(1).with(SMALL_LAYOUT)).await?;
    let mut install = cluster.command();
    install.args(["learner", "install", &flaky.command()]);
    let installed = install.arg(cluster.dir().join("site-1")).output()?;
    assert!(installed.status.success());
    fs::write(flaky.file("fault"), "start slowly")?;
    model(&cluster, "propose", &["--worker", &flaky.command()]).await?;
    let first_workers = eventually("a worker to be starting", PATIENCE, || async {
        let names = fs::read_dir(flaky.0.path())?.flatten();
        let names = names.filter_map(|entry| entry.file_name().into_string().ok());
        let pids = names.filter_map(|name| name.strip_prefix("starting-").map(str::to_owned));
        let pids: Vec<String> = pids.collect();
        ensure!(!pids.is_empty(), "none is");
        Ok(pids)
    })
    .await?;

    // So many that every shard's first slice has one of them.
    cluster.forget(&cluster.first(60)).await?;
    let require_alive =
        |pid: &str| assert!(Path::new("/proc").join(pid).exists(), "{pid} was ended");
    let (supervisors, trainers): (Vec<_>, Vec<_>) = first_workers
        .iter()
        .filter_map(|pids| pids.split_once('-'))
        .unzip();
    trainers.into_iter().for_each(require_alive);
    fs::remove_file(flaky.file("fault"))?;
    model(&cluster, "switch", &["--wait"]).await?;
    supervisors.into_iter().for_each(require_alive);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn no_candidate_or_layout_whose_export_raises_takes_over() -> Result<()> {
    let (flaky, stays) = (Flaky::new()?, stays(160));
    let all_rows: usize = stays.iter().map(|stay| stay.rows.len()).sum();
    // The export works for half of the records, and raises for all of them.
    let rows_max = all_rows * 2 / 3;
    let source = SOURCE
        .replace(
            "print(\"chatter about\", data.inputs[0])",
            "self.rows = len(data.labels)",
        )
        .replace(
            "def export(self):",
            &format!("def export(self):\n        assert getattr(self, 'rows', 0) < {rows_max}"),
        );
    fs::write(flaky.file("flaky.py"), source)?;
    let spec = flaky.spec(1).with(["--shards=2", "--slices=1"]);
    let cluster = Cluster::launch(crate::TAMSIN, spec).await?;
    load(cluster.site(1), &stays).await?;
    let before = cluster.settle().await?;
    let reason = "the export raises AssertionError";

    let one_shard = "[training]\nlayout = { shards = 1, slices = 1 }";
    cluster.edit("site-1", "site.toml", |text| {
        text.replace("[training]", one_shard)
    })?;
    has_trouble(&cluster, reason).await?;
    let prediction = cluster.site(1).predict(&stays[0].rows).await?;
    assert_eq!(prediction.model_version, before);
    cluster.edit("site-1", "site.toml", |text| {
        text.replace(one_shard, "[training]")
    })?;

    model(
        &cluster,
        "propose",
        &["--seed=2", "--shards=1", "--slices=1"],
    )
    .await?;
    eventually(
        "the trained candidate not to be ready",
        PATIENCE,
        || async {
            let waiting_for = cluster.site(1).model().await?.waiting_for;
            let has_failed = waiting_for
                .iter()
                .any(|site| site.percent_trained == Some(100) && site.reason.contains(reason));
            ensure!(has_failed, "{waiting_for:?}");
            Ok(())
        },
    )
    .await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_site_that_was_away_does_not_take_a_trimmed_member_for_a_tainted_one() -> Result<()> {
    let (flaky, stays) = (Flaky::new()?, stays(480));
    // A member takes a byte for each record, and the budget has room for only one of a full hospital's two.
    let source = SOURCE
        .replace(
            "print(\"chatter about\", data.inputs[0])",
            "self.rows = len(data.labels)",
        )
        .replace("\"flaky\", x", "'x' * getattr(self, 'rows', 1), x");
    fs::write(flaky.file("flaky.py"), source)?;
    let full_rows: usize = stays[80..].iter().map(|stay| stay.rows.len()).sum();
    let budget = format!("--relay-bytes={full_rows}");
    let spec = flaky.spec(3).with(["--shards=2", "--slices=1", &budget]);
    let cluster = Cluster::launch(crate::TAMSIN, spec).await?;
    load(cluster.site(3), &stays[..80]).await?;
    load(cluster.site(1), &stays[80..160]).await?;
    cluster.settle().await?;

    cluster.pause("site-2");
    load(cluster.site(1), &stays[160..]).await?;
    has_trouble(&cluster, "1 of this hospital's members are left out").await?;
    let site = cluster.site(3);
    complete(site, &erase(site, &[stays[0].patient.clone()]).await?).await?;
    cluster.resume("site-2");
    cluster.settle_among(std::slice::from_ref(site)).await?;
    // The return of site 2 can still bring a further version, so both are asked each time.
    eventually("site 2 to answer like site 3", PATIENCE, || async {
        let returned = cluster.site(2).predict(&stays[1].rows).await?;
        let stayed = site.predict(&stays[1].rows).await?;
        ensure!(returned.model_version == stayed.model_version);
        ensure!(returned.shards_serving == stayed.shards_serving);
        Ok(())
    })
    .await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn no_checkpoint_comes_again_after_the_erasure_of_a_held_out_patient() -> Result<()> {
    let flaky = Flaky::new()?;
    let cluster = Cluster::launch(TAMSIN, flaky.spec(1).with(["--shards=1", "--slices=1"])).await?;
    let (site, stays) = (cluster.site(1), stays(500));
    load(site, &stays).await?;
    let patients = Vec::from_iter(stays.into_iter().map(|stay| stay.patient));
    let previews = site.preview(&patients).await?.patients;
    let mut in_order = Vec::from_iter(previews.iter().map(|it| it.id).zip(patients));
    in_order.sort_by_key(|(id, _)| *id);
    let mut ranked = in_order.into_iter().enumerate();
    let (_, (_, held_out)) = ranked
        .find(|(rank, (id, _))| is_held_out(*rank, u128::from_be_bytes(id.0) as u64))
        .unwrap();
    let checkpoint = async || -> Result<_> {
        let version = site.version(cluster.settle().await?).await?;
        let contribution = site.contribution(version.sites[0].contribution).await?;
        Ok(contribution.shards[0].checkpoint)
    };
    let before = checkpoint().await?;
    complete(site, &erase(site, &[held_out]).await?).await?;
    assert_ne!(checkpoint().await?, before);
    Ok(())
}
