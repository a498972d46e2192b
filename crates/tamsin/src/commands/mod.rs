//! The subcommands. Each module has an `Args`, whose doc comment is the command's help, and a
//! `fn run(Args) -> anyhow::Result<()>`. Those that need a runtime start their own, sized for their
//! work. `score` is a part of `model`, `inputs` is a part of `learner`, and `training_plan` has the
//! flags that `init` and `model` share.

mod approve;
mod audit;
mod backup;
mod completions;
mod demo;
mod drafts;
mod erase;
mod evaluate;
mod export;
mod init;
mod inputs;
mod invite;
mod join;
mod learner;
mod lease;
mod link;
mod load;
mod missing;
mod model;
mod parquet_sandbox;
mod plan;
mod predict;
mod proposals;
mod recover;
mod registry;
mod remove;
mod restore;
mod retention;
mod run;
mod score;
mod standby;
mod status;
mod synth;
mod systems;
mod token;
mod trail;
mod training_plan;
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
    Demo => demo,
    Plan => plan,
    Init => init,
    Run => run,
    Up => up,
    Systems => systems,
    Load => load,
    Link => link,
    Missing => missing,
    Predict => predict,
    Erase => erase,
    Retention => retention,
    Drafts => drafts,
    Registry => registry,
    Status => status,
    Verify => verify,
    Audit => audit,
    Evaluate => evaluate,
    Model => model,
    Standby => standby,
    Export => export,
    Trail => trail,
    Learner => learner,
    Token => token,
    Invite => invite,
    Join => join,
    Remove => remove,
    Lease => lease,
    Proposals => proposals,
    Approve => approve,
    Backup => backup,
    Restore => restore,
    Recover => recover,
    Synth => synth,
    ParquetSandbox => parquet_sandbox,
    Completions => completions,
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;
    use tamsin_terminal::reference::describe;

    const PREFACE: &str = "# Commands\n\nThis page is each command's `--help`. A test keeps it so; \
        `UPDATE_EXPECT=1 cargo test --bin tamsin` rewrites it.\n\
        The benchmark, the fault injector and the simulator are in a second program, [`tamsin-lab`](lab.md).\n";

    #[test]
    fn the_reference_is_the_help() {
        let mut page = PREFACE.to_owned();
        describe(crate::Cli::command(), "tamsin", &mut page);
        expect_test::expect_file!["../../../../docs/reference/commands.md"].assert_eq(&page);
    }
}
