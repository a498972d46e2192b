//! The reference pages, which are made from the help so that they cannot drift from it.

use clap::Command;

/// Adds the help of `command`, and of all its subcommands, to a Markdown `page`.
pub fn describe(command: Command, name: &str, page: &mut String) {
    let command = command
        .bin_name(name)
        .term_width(110)
        .disable_help_subcommand(true);
    let help = command
        .clone()
        .mut_args(|flag| flag.hide_env_values(true))
        .render_long_help()
        .to_string();
    let lines: Vec<_> = help.lines().map(str::trim_end).collect();
    *page += &format!("\n## {name}\n\n```text\n{}\n```\n", lines.join("\n"));
    for inner in command
        .get_subcommands()
        .filter(|inner| !inner.is_hide_set())
    {
        describe(inner.clone(), &format!("{name} {}", inner.get_name()), page);
    }
}
