//! Purged means gone: no byte of any node's folder or log tells of the patient.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use memchr::memmem;
use tamsin_client::shapes::State;
use tamsin_proof::{Certificate, Signed};
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load, load_population};

use crate::support::{MLP, Region, SMALL_LAYOUT, SUBTRACTING, checkpoints, tamsin};
use crate::workers::Flaky;

const ID: &str = "MRN-7731-unmistakable";
const ENCOUNTER: &str = "VISIT-5519-unmistakable";

/// Three neighbouring measurements, so that their twelve bytes occur nowhere by chance.
type Mark = [f32; 3];
const SUPERSEDED: Mark = [173.4321, 61.98765, 41.23457];
const CORRECTED: Mark = [169.8765, 63.45679, 40.87654];

const WINDOW_BYTES: usize = 64;

#[tokio::test]
async fn subtracting_leaves_no_trace() -> Result<()> {
    check(SUBTRACTING).await
}

#[tokio::test]
async fn replaying_leaves_no_trace() -> Result<()> {
    check(MLP).await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_patient_is_purged_while_the_learner_stands_still() -> Result<()> {
    let flaky = Flaky::new()?;
    let (region, traces) = marked_region(flaky.spec(2)).await?;
    let (site, patient) = (region.site(1), PatientId::new(ID).unwrap());
    fs::write(flaky.file("fault"), "stall")?;
    let id = erase(site, &[patient]).await?[0];
    let is_purged = || async { site.erasure(id).await?.purged_at.context("not purged") };
    let purged_at = eventually("the purge", PATIENCE, is_purged).await?;
    assert_no_traces(&region, &traces);
    assert_ne!(site.erasure(id).await?.state, State::Complete);
    assert_eq!(site.certificate(id).await.unwrap_err().status(), Some(409));

    // Only its first signature then remembers what the site has deleted.
    region.kill("site-2");
    region.wipe("site-2")?;
    fs::remove_file(flaky.file("fault"))?;
    region.start_all().await?;
    let erasure = complete(site, &[id]).await?.remove(0);
    assert_eq!(erasure.purged_at, Some(purged_at));
    assert!(Some(purged_at) < erasure.completed_at);
    assert_no_traces(&region, &traces);

    let file = site.certificate(id).await?;
    let certificate = Signed::<Certificate>::parse(&file)?.content;
    assert_eq!(certificate.summary.purged_at, purged_at.to_string());
    assert_eq!(certificate.evidence.holders.len(), 2);
    for holder in &certificate.evidence.holders {
        assert!(!holder.all_retirements()[0].retired.is_empty());
    }
    fs::write(region.dir().join("certificate.json"), file)?;
    tamsin(region.dir(), "verify certificate.json --trust trust.json").succeeds();
    Ok(())
}

async fn check(training: [&str; 2]) -> Result<()> {
    let (region, traces) = marked_region(Spec::new(2).with(training)).await?;
    let patient = PatientId::new(ID).unwrap();
    // Sending everyone again gives the erasure something to share the disk with.
    let (ids, resent) = tokio::join!(
        erase(region.site(1), std::slice::from_ref(&patient)),
        load_population(region.sites(), &region.population, |_| ())
    );
    complete(region.site(1), &resent.and(ids)?).await?;
    region.kill_all();
    assert_no_traces(&region, &traces);
    Ok(())
}

fn assert_no_traces(region: &Region, traces: &[Vec<u8>]) {
    for trace in traces {
        assert_eq!(holders(region, trace), Vec::<PathBuf>::new());
    }
}

/// Two hospitals that hold the patient, and bytes that only their records and checkpoints have.
async fn marked_region(spec: Spec) -> Result<(Region, Vec<Vec<u8>>)> {
    let env = vec![("TAMSIN_LOG".into(), "tamsin=trace".into())];
    let region = Region::init(Spec { env, ..spec }.with(SMALL_LAYOUT))?;
    region.edit("site-2", "site.toml", |text| {
        format!("mirror = \"second-disk\"\n{text}")
    })?;
    region.fill().await?;
    let clean = [
        checkpoints(&region, "site-1"),
        checkpoints(&region, "site-2"),
    ]
    .concat()
    .concat();

    let patient = PatientId::new(ID).unwrap();
    let mut traces = Vec::new();
    for mark in [SUPERSEDED, CORRECTED] {
        let mut stay = Stay {
            patient: patient.clone(),
            encounter: ENCOUNTER.into(),
            admitted: None,
            ..region.population.held_out(0)
        };
        stay.rows[0].values[..3].copy_from_slice(&mark);
        for site in region.sites() {
            load(site, std::slice::from_ref(&stay)).await?;
        }
        region.settle().await?;
        region.site(1).predict(&stay.rows).await?;

        // Nothing on a disk is compressed. Were it, the scan would come up empty here and the test
        // would fail.
        let values = mark.map(f32::to_le_bytes).concat();
        assert!(
            holders(&region, &values).len() >= 3,
            "the values are at both sites and in the mirror"
        );
        traces.extend([values, mark[0].to_string().into()]);
        for site in ["site-1", "site-2"] {
            let windows: Vec<_> = checkpoints(&region, site)
                .iter()
                .filter_map(|file| telling_window(file, &clean))
                .collect();
            assert!(
                !windows.is_empty()
                    && windows
                        .iter()
                        .all(|window| !holders(&region, window).is_empty())
            );
            traces.extend(windows);
        }
    }
    // Ids are never written, so to show that the scan would find one we must plant it.
    for id in [ID, ENCOUNTER] {
        let planted = region.data("hub-1").join("planted");
        fs::write(&planted, id)?;
        assert_eq!(
            holders(&region, id.as_bytes()),
            std::slice::from_ref(&planted)
        );
        fs::remove_file(planted)?;
        traces.push(id.into());
    }
    Ok((region, traces))
}

/// The files that have `needle` in their contents or their name.
fn holders(cluster: &Cluster, needle: &[u8]) -> Vec<PathBuf> {
    let has = |bytes: &[u8]| memmem::find(bytes, needle).is_some();
    let mut files = cluster.files();
    files.retain(|file| {
        has(file.as_os_str().as_encoded_bytes()) || has(&fs::read(file).unwrap_or_default())
    });
    files
}

/// Some bytes of a checkpoint's state that no `clean` checkpoint has; none if it is clean itself.
fn telling_window(checkpoint: &[u8], clean: &[u8]) -> Option<Vec<u8>> {
    // Each end of the file has a length, and a label of that length: pseudonyms and keyed digests.
    let label_bytes = 4 + u32::from_le_bytes(*checkpoint.first_chunk()?) as usize;
    let state = &checkpoint[label_bytes..checkpoint.len() - label_bytes];
    let mut windows = state
        .chunks_exact(WINDOW_BYTES)
        .step_by(state.len() / WINDOW_BYTES / 50 + 1)
        .skip(1);
    windows
        .find(|window| memmem::find(clean, window).is_none())
        .map(Vec::from)
}
