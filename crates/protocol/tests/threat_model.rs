//! docs/threat-model.md lists every input that the sources declare, each with a test that exists.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// These crates serve nothing in a deployed network.
const UNDEPLOYED_CRATES: [&str; 3] = ["cli", "client", "harness"];
/// The text before the string literal that names an input, and the prefix of its entry.
const DECLARATIONS: [(&str, &str); 7] = [
    (".route(", ""),
    ("PATH: &str =", ""),
    (": Get", ""),
    (": Post", ""),
    (": Put", ""),
    (": Subscribe", ""),
    ("const NAME: &str =", "peer/"),
];
/// The types whose variants or fields are inputs.
const INPUT_TYPES: [(&str, &str); 4] = [
    ("protocol/src/operation.rs", "Operation"),
    ("protocol/src/operation.rs", "Action"),
    ("protocol/src/base/tag.rs", "Tag"),
    ("replica/src/consensus/channels.rs", "Channels"),
];

/// A row of a table whose last column is `Test`.
struct Entry {
    inputs: Vec<String>,
    tests: Vec<String>,
}

fn get_crates_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn read_sources(path: &Path) -> Vec<String> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|entry| read_sources(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        vec![fs::read_to_string(path).unwrap()]
    } else {
        Vec::new()
    }
}

fn take_identifier(text: &str) -> &str {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap()
}

fn parse_declarations(source: &str) -> Vec<String> {
    let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let inputs = DECLARATIONS.iter().flat_map(|(marker, prefix)| {
        source.split(marker).skip(1).filter_map(move |text| {
            let (literal, _) = text.trim_start().strip_prefix('"')?.split_once('"')?;
            Some(format!("{prefix}{literal}"))
        })
    });
    inputs.collect()
}

fn parse_members(source: &str, type_name: &str) -> Vec<String> {
    let (_, body) = source.split_once(&format!(" {type_name} {{\n")).expect(type_name);
    let lines = body.lines().take_while(|line| *line != "}");
    // The epoch of `Channels` is the node's own value, and no input.
    let lines = lines.filter(|line| line.trim() != "pub epoch: u64,");
    let names = lines.filter_map(|line| line.strip_prefix("    "));
    let names = names.map(|line| take_identifier(line.trim_start_matches("pub ")));
    names.filter(|name| !name.is_empty()).map(|name| format!("{type_name}::{name}")).collect()
}

fn list_declared_inputs() -> BTreeSet<String> {
    let mut inputs = BTreeSet::new();
    for entry in fs::read_dir(get_crates_directory()).unwrap() {
        let directory = entry.unwrap().path();
        if !UNDEPLOYED_CRATES.iter().any(|name| directory.ends_with(name)) {
            let sources = read_sources(&directory.join("src"));
            inputs.extend(sources.iter().flat_map(|source| parse_declarations(source)));
        }
    }
    for (path, type_name) in INPUT_TYPES {
        let source = fs::read_to_string(get_crates_directory().join(path)).unwrap();
        inputs.extend(parse_members(&source, type_name));
    }
    inputs
}

fn read_entries() -> Vec<Entry> {
    let text = fs::read_to_string(get_crates_directory().join("../docs/threat-model.md")).unwrap();
    let list_code_spans = |cell: &str| cell.split('`').skip(1).step_by(2).map(Into::into).collect();
    let mut entries = Vec::new();
    for (header, rows) in text.split("\n\n").filter_map(|table| table.split_once(" Test |\n")) {
        for row in rows.lines().skip(1) {
            let cells: Vec<_> = row.trim_matches('|').split('|').collect();
            let inputs = list_code_spans(if header.starts_with("| Input") { cells[0] } else { "" });
            entries.push(Entry { inputs, tests: list_code_spans(cells[cells.len() - 1]) });
        }
    }
    entries
}

/// An entry that ends with `*` covers every input with that prefix.
fn covers_input(entry: &str, input: &str) -> bool {
    entry.strip_suffix('*').map_or(entry == input, |prefix| input.starts_with(prefix))
}

#[test]
fn entries_and_declared_inputs_are_the_same() {
    let entries: Vec<_> = read_entries().into_iter().flat_map(|entry| entry.inputs).collect();
    let inputs = list_declared_inputs();
    let missing: Vec<_> =
        inputs.iter().filter(|input| !entries.iter().any(|it| covers_input(it, input))).collect();
    let obsolete: Vec<_> =
        entries.iter().filter(|entry| !inputs.iter().any(|it| covers_input(entry, it))).collect();
    assert!(
        missing.is_empty() && obsolete.is_empty(),
        "docs/threat-model.md lacks the inputs {missing:?}, and lists the undeclared {obsolete:?}"
    );
}

#[test]
fn each_entry_names_tests_that_exist() {
    let sources = read_sources(&get_crates_directory());
    let functions = sources.iter().flat_map(|source| {
        ["#[test]", "#[tokio::test"].into_iter().flat_map(|marker| source.split(marker).skip(1))
    });
    let names: BTreeSet<_> =
        functions.filter_map(|text| Some(take_identifier(text.split_once("fn ")?.1))).collect();
    let mut unknown_tests = Vec::new();
    for Entry { inputs, tests } in read_entries() {
        assert!(!tests.is_empty(), "the entry of {inputs:?} in docs/threat-model.md names no test");
        unknown_tests.extend(tests.into_iter().filter(|test| !names.contains(test.as_str())));
    }
    assert!(unknown_tests.is_empty(), "docs/threat-model.md names the absent {unknown_tests:?}");
}
