//! People's words in CSV files, which are opened in spreadsheets.

/// `text` as one cell that no spreadsheet runs as a formula.
pub fn cell(text: &str) -> String {
    // Where the separator is a semicolon, a spreadsheet starts a cell after each one.
    let parts: Vec<_> = text.split(';').map(defused).collect();
    let cell = parts.join(";");
    if cell.contains([',', '"', '\n', '\r']) {
        return format!("\"{}\"", cell.replace('"', "\"\""));
    }
    cell
}

fn defused(text: &str) -> String {
    let start = text.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
    let is_formula = start.starts_with(['=', '+', '-', '@']);
    format!("{}{text}", if is_formula { "'" } else { "" })
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_cell_starts_a_formula_or_another_cell() {
        for (text, cell) in [
            ("DSR-42", "DSR-42"),
            ("=1+1", "'=1+1"),
            (" @SUM(A1)", "' @SUM(A1)"),
            ("a;-1", "a;'-1"),
            ("a,\"b\"", "\"a,\"\"b\"\"\""),
        ] {
            assert_eq!(super::cell(text), cell);
        }
    }
}
