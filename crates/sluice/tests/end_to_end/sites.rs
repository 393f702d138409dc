//! A list of sites that is too long for a job's options.

use crate::sandbox::{Sandbox, until};
use sluice_protocol::{JobState, Purpose};

/// The reads lie far apart, and the panel is shuffled. Its long IDs do not compress.
const MAKE: &str = r"
import random
rng = random.Random(1)
bases = ''.join(rng.choices('ACGT', k=600_000))
other = lambda at: 'CGTA'['ACGT'.index(bases[at])]
open('ref.fa', 'w').write(f'>c\n{bases}\n')
places = sorted(rng.sample(range(len(bases)), 40_000))
carried = {'a': set(places[::1000]), 'b': set(places[::1500])}
for name, hers in carried.items():
    reads = ''.join(f'{name}\t0\tc\t{at + 1}\t60\t1M\t*\t0\t0\t{other(at)}\tI\n' for at in sorted(hers))
    open(f'{name}.sam', 'w').write(f'@SQ\tSN:c\tLN:{len(bases)}\n{reads}')
rows = [f'c\t{at + 1}\t{rng.getrandbits(256):x}\t{bases[at]}\t{other(at)}\t.\t.\t'
        f'NS={sum(at in hers for hers in carried.values())}\n' for at in places]
open('rows', 'w').writelines(rows)
rng.shuffle(rows)
open('panel.vcf', 'w').writelines(rows + rows[:20_000] + ['decoy\t1\t.\tA\tC\n'])
";

#[test]
fn a_long_list_is_uploaded_once_and_gives_the_same_rows_in_every_plan() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 2");
    sandbox.write("make.py", MAKE);
    sandbox.shell("python3 make.py");
    let job = "variants --reference ref.fa --sites panel.vcf --only-sites --keep-ids --skip-unusable-sites";
    sandbox.ok(&format!("run {job} --cluster= -o alone a.sam b.sam"));
    sandbox.shell("zgrep -v '^#' alone/variants.vcf.gz | cut -d';' -f1 | cmp - rows");
    let expected = sandbox.vcf("alone");

    // No client is there when the workers ask for the list.
    sandbox.ok(&format!("submit {job} --stages 1 --reducers 3 a.sam b.sam"));
    until("it is committed", || sandbox.status(1).state == JobState::Committed);
    assert!(sandbox.shell("sluice fetch 1").as_bytes() == expected);
    let uploaded = sandbox.moved(Purpose::Upload);
    assert!(uploaded > 1 << 20);

    let damage = "find cluster/*/cache -size +1000k -print -exec truncate -s -9 {} +";
    assert!(!sandbox.shell(damage).is_empty());
    let again = sandbox.ok(&format!("run {job} --stages 2 --reducers 3 -o staged a.sam b.sam"));
    assert!(sandbox.vcf("staged") == expected && again.to_string().contains("skipped 1 of 60001"));
    assert!(sandbox.moved(Purpose::Upload) - uploaded < 1 << 20);

    sandbox.ok("data put reads a.sam");
    sandbox.ok(&format!("run {job} --deliver changes -o first data:reads"));
    sandbox.ok("data add reads b.sam");
    sandbox.ok(&format!("run {job} --deliver changes -o second data:reads"));
    sandbox.ok("fetch 4 --download -o stored");
    assert!(sandbox.vcf("stored") == expected);
    sandbox.shell(
        "cmp <(zcat second/sites.vcf.gz) <(zcat alone/*.gz | cut -f1-8)
        cmp <(zcat second/new-samples.vcf.gz | cut -f1-5) <(zcat alone/*.gz | cut -f1-5)
        for job in 1 4; do
            cmp <(sluice fetch $job --regions c:9000-90000) <(tabix -h alone/*.gz c:9000-90000)
        done",
    );
}
