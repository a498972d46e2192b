//! The subcommands. Each module has an `Args`, whose doc comment is the command's help, and a
//! `fn run(Args) -> anyhow::Result<()>`. Those that need a runtime start their own, sized for their work.

mod audit;
mod bench;
mod completions;
mod demo;
mod erase;
mod evaluate;
mod export;
mod init;
mod invite;
mod join;
pub mod learner;
mod load;
mod model;
mod predict;
mod recover;
mod remove;
mod run;
mod simulate;
mod status;
mod synth;
mod taste_parquet;
mod token;
mod up;
mod verify;

macro_rules! commands {
    ($($name:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "there is one, for the life of the process")]
        pub enum Command {
            $($name($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$name(args) => $module::run(args),)*
                }
            }
        }
    };
}

// In the order of `--help`.
commands! {
    Synth => synth,
    Init => init,
    Run => run,
    Up => up,
    Verify => verify,
    Evaluate => evaluate,
    Model => model,
    Audit => audit,
    Export => export,
    Learner => learner,
    Recover => recover,
    Token => token,
    Invite => invite,
    Join => join,
    Remove => remove,
    TasteParquet => taste_parquet,
    Load => load,
    Predict => predict,
    Erase => erase,
    Bench => bench,
    Status => status,
    Demo => demo,
    Simulate => simulate,
    Completions => completions,
}
