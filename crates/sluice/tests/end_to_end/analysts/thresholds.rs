//! No answer depends on a size at which work is divided.

use super::write_cohort;
use crate::sandbox::Sandbox;
use rand::{SeedableRng, rngs::StdRng};
use sluice::mapreduce::Threshold;

const OPTIONS: &str = "--reference cohort/reference.fa --genotypes --ploidy-file ploidy";
const QUESTIONS: [&str; 12] = [
    "",
    "--regions genes.bed --samples gus,ann --min-af 0.2",
    "--regions genes.bed --carriers",
    "--regions genes.bed --carriers --background normals --samples ann,dee",
    "--regions genes.bed --carriers --exclude-alleles-file some.tsv",
    "--alleles-file some.tsv --no-samples --frequencies --format tsv",
    "--coverage",
    "--coverage --regions genes.bed --by-region",
    "--coverage --regions genes.bed --by-name",
    "--coverage --regions genes.bed --gaps 10",
    "--sample-stats",
    "--kinship",
];

#[test]
fn a_folder_and_a_cluster_give_the_same_answers_with_low_thresholds() {
    let mut sandbox = Sandbox::new();
    write_cohort(&sandbox, &mut StdRng::seed_from_u64(1));
    sandbox.write("normals", "n1\nn2\nn3\n");
    sandbox.write(
        "genes.bed",
        "1\t5\t400\tA\n1\t3000\t3200\tA\n1\t3100\t9500\tB\n1\t3150\t3160\tA\n1\t20000\t21000\tC\n\
         1\t30000\t30100\tB\n1\t45000\t46000\tD\nX\t100\t900\tE\nX\t5900\t7000\tA\n",
    );
    let count = |sandbox: &Sandbox, url: &str| {
        sandbox.shell(&format!(
            "sluice cohort init {url} {OPTIONS}
             for night in first later; do sluice cohort add {url} --sexes sexes $night; sluice cohort update {url}; done"
        ));
    };
    let answers = |sandbox: &Sandbox, source: &str| {
        let ask =
            |question| sandbox.shell(&format!("sluice fetch {source} {question} | grep -v '^##'"));
        let mut answers = Vec::from_iter(QUESTIONS.map(ask));
        answers.push(sandbox.shell(&format!(
            "sluice fetch {source} --format pgen -o pgen --overwrite >&2; cat pgen/*.pgen | cksum; grep -v '^##' pgen/*.pvar"
        )));
        answers
    };
    count(&sandbox, "usual");
    sandbox.shell("sluice fetch usual | awk '!/^#/ && NR % 9 == 0' | cut -f1,2,4,5 > some.tsv");
    let due = answers(&sandbox, "usual");
    assert!(due.iter().all(|answer| answer.lines().count() > 3));

    sandbox.set(Threshold::VARIABLE, "1");
    count(&sandbox, "low");
    sandbox.up("--threads 2 --schedulers 1 --workers 2");
    sandbox.shell(&format!(
        "sluice data import reads low; sluice run variants {OPTIONS} --sexes sexes --deliver changes data:reads
         sluice data export reads exported; sluice cohort verify exported"
    ));
    let objects = ["usual", "low"].map(|url| sandbox.names(&format!("{url}/data")).len());
    assert!(objects[1] > 2 * objects[0], "the thresholds are not lowered: {objects:?}");
    for source in ["low", "data:reads", "exported"] {
        for (number, (found, due)) in answers(&sandbox, source).iter().zip(&due).enumerate() {
            let differing = found.lines().zip(due.lines()).find(|(found, due)| found != due);
            assert!(found == due, "{source}, {:?}: {differing:?}", QUESTIONS.get(number));
        }
    }
}
