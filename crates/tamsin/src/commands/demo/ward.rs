//! Fills the demonstration's ward with a synthetic HL7 feed.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tamsin_client::shapes::Timestamp;
use tamsin_records::Stay;
use tamsin_synth::Population;
use tamsin_ward::synthetic::{Occupant, Sender};
use tokio::time::sleep;

const BEDS: usize = 24;
/// So many of a stay's hours are played live, one in each round of the beds.
const LIVE_HOURS: usize = 10;
const PAUSE: Duration = Duration::from_millis(250);

/// Goes on until the ward is killed.
pub async fn feed(address: SocketAddr, population: &Population) -> Result<()> {
    let mut sender = Sender::connect(address).await?;
    let mut stays = (0..).map(|number| population.held_out(number));
    let mut beds: [Option<(Occupant, usize)>; BEDS] = Default::default();
    for bed in (0..BEDS).cycle() {
        match &mut beds[bed] {
            Some((occupant, hour)) if *hour < occupant.stay.rows.len() => {
                sender
                    .send(&occupant.results(&occupant.stay.rows[*hour], Timestamp::now()))
                    .await?;
                *hour += 1;
                sleep(PAUSE).await;
            }
            place => {
                if let Some((occupant, _)) = place {
                    sender
                        .send(&occupant.message("ADT^A03", Timestamp::now()))
                        .await?;
                }
                let stay = stays
                    .find(|stay| suits(bed, stay))
                    .expect("there is no end of stays");
                let hours = stay.rows.len() - LIVE_HOURS - bed % LIVE_HOURS;
                let occupant = Occupant::new(bed, stay, hours);
                occupant.admit(&mut sender, hours).await?;
                *place = Some((occupant, hours));
            }
        }
    }
    Ok(())
}

/// Every eighth bed gets a patient who becomes septic, so that there is always something to see.
fn suits(bed: usize, stay: &Stay) -> bool {
    let is_septic = stay.rows.iter().any(|row| row.label == Some(true));
    stay.rows.len() > 2 * LIVE_HOURS && is_septic == bed.is_multiple_of(8)
}
