//! A list of alleles or a pedigree is understood wholly, or refused.

use crate::folders::{carriers, five_people};
use crate::sandbox::Sandbox;

fn study(options: &str) -> Sandbox {
    let sandbox = Sandbox::in_memory();
    sandbox.write(
        "sites.vcf",
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\nc\t100\t.\tA\tC\nc\t200\t.\tA\tG\n",
    );
    five_people(&sandbox, "study", &format!("--genotypes {options}"));
    sandbox.shell("sluice cohort add study *.sam; sluice cohort update study");
    sandbox
}

fn listed(sandbox: &Sandbox, list: &str, options: &str) -> String {
    sandbox.write("list", list);
    carriers(sandbox, &format!("study --alleles-file list {options}"))
}

#[track_caller]
fn refuses(sandbox: &Sandbox, list: &str, reason: &str) {
    sandbox.write("list", list);
    for question in ["--carriers", "--no-samples", "--format pgen"] {
        sandbox.fails(&format!("fetch study {question} --alleles-file list -o none"), reason);
    }
}

#[test]
fn no_allele_of_a_line_is_dropped() {
    let sandbox = study("");
    for list in [
        "c:100:A:G,C\nc:200:A:T,C\n",
        "c-100-A-*,C one\nc-200-A-C two\n",
        "c:100:A:C,benign\nc:200:A:C,GAA\n",
        "c:100:A:C c-100-A-C\nc:200:A:C\n",
    ] {
        assert_eq!(listed(&sandbox, list, ""), "Ann@100 Bea@200", "{list}");
    }
    for list in ["c:100:A:C,c:200:A:C\n", "c:100:A:C c:200:A:C\n"] {
        refuses(&sandbox, list, "c:200:A:C is a further allele");
    }
}

#[test]
fn no_line_passes_in_silence_for_a_symbolic_allele_or_an_id_that_is_missing() {
    let sandbox = study("");
    refuses(&sandbox, "CHROM,POS,REF,ALT\nc,100,A,['C']\n", "must be bases");
    assert_eq!(listed(&sandbox, "c 100 NA A C\nc 200 rs1 A C\n", ""), "Ann@100 Bea@200");
    sandbox.write("list", "CHROM,POS,REF,ALT\nc,100,A,<DEL>\nc,200,A,A[c:300[\nc,200,A,C\n");
    let said = sandbox.shell("sluice fetch study --carriers --alleles-file list 2>&1");
    assert!(said.contains("2 lines have a symbolic allele") && said.contains("Bea"), "{said}");
}

#[test]
fn a_further_alt_in_a_cell_of_its_own_is_not_dropped() {
    let sandbox = study("");
    for list in ["c:100:A:C,benign\nc:200:A:G,C,benign\n", "c:100:A:G, C\n", "c:100:A:G;C\n"] {
        refuses(&sandbox, list, "C is a further allele");
    }
    assert_eq!(listed(&sandbox, "c:100:A:C\tC\t0.1\nc:200:A:C\tA\t0.2\n", ""), "Ann@100 Bea@200");
}

#[test]
fn titles_of_a_pedigree_are_no_row_below_a_caption_or_beside_odd_ones() {
    let sandbox = study("");
    let ask = "fetch study --carriers --de-novo --pedigree table";
    for table in [
        "kid,father_id,mother_id,family_id,,note\nAnn,Bea,Cleo,Ann,,x\n",
        "kid,father_id,mother_id,family_id,2024\nAnn,Bea,Cleo,Ann,1\n",
        "Trios of our study\nkid father_id mother_id family\nAnn Bea Cleo Ann\n",
    ] {
        sandbox.write("table", table);
        sandbox.fails(&format!("{ask} -o none"), "this may be a line of titles");
    }
    sandbox.write("table", "f Ann Bea Cleo\ng mother grandpa grandma\n");
    sandbox.ok(&format!("{ask} -o found"));
}

#[test]
fn an_unknown_contig_is_passed_over_only_on_request() {
    let sandbox = study("");
    refuses(&sandbox, "c:100:A:C\n23:200:A:C\n", "--skip-unknown");
    assert_eq!(listed(&sandbox, "c:100:A:C\n23:200:A:C\n", "--skip-unknown"), "Ann@100");
}

#[test]
fn an_allele_that_was_not_counted_is_not_said_to_have_no_carriers() {
    for options in ["--regions c:1-150", "--sites sites.vcf --only-sites"] {
        let sandbox = study(options);
        let both = "c:100:A:C\nc:200:A:C\n";
        refuses(
            &sandbox,
            both,
            "has not counted 1 of the alleles in --alleles-file, such as one at c:200",
        );
        assert_eq!(listed(&sandbox, both, "--allow-partial"), "Ann@100");
        assert_eq!(listed(&sandbox, both, "--regions c:100-100"), "Ann@100");
        assert_eq!(listed(&sandbox, "c:100:A:C\n", ""), "Ann@100");
        sandbox.write("list", "c:200:A:C\n");
        assert_eq!(carriers(&sandbox, "study --exclude-alleles-file list"), "Ann@100");
    }
}

#[test]
fn no_column_of_a_pedigree_shifts_or_vanishes() {
    let sandbox = study("");
    let ask = "fetch study --carriers --de-novo --pedigree table";
    for (table, reason) in [
        (
            "kid,father_id,mother_id,family_id\nAnn,Bea,Cleo,Ann\n",
            "line 1: this may be a line of titles",
        ),
        ("kid,vater,mother,family\nAnn,Bea,Cleo,Ann\n", "line 1: this may be a line of titles"),
        ("sample,father,mum\nAnn,Bea,Cleo\n", "no column has the title mother"),
    ] {
        sandbox.write("table", table);
        sandbox.fails(&format!("{ask} -o none"), reason);
    }
    for table in
        ["proband_id,father_id,mother_id,family_id\nAnn,Bea,Cleo,Ann\n", "f Ann Bea Cleo\n"]
    {
        sandbox.write("table", table);
        sandbox.ok(&format!("{ask} -o found --overwrite"));
    }
}

#[test]
fn an_allele_in_further_columns_is_not_dropped() {
    let sandbox = study("");
    for list in [
        "c,100,A,G,C\n",
        "c 100 A G 0.1 C 0.2\n",
        "c\t100\tA\tG\tT,C\n",
        "c,100,A,G,AT\n",
        "c,100,A,C,c,200,A,C\n",
        "c,100,A,C,c:200:A:C\n",
        "c\t100\trs1\tA\tG\tC\n",
        "#CHROM,POS,REF,ALT\nc,100,A,G,C\n",
    ] {
        refuses(&sandbox, list, "is a further allele");
    }
    for title in ["ALT2", "alt.1", "second alt", "other_alt_allele"] {
        let list = format!("CHROM,POS,REF,ALT,gene,{title}\nc,100,A,G,x,C\n");
        refuses(&sandbox, &list, "may have further alleles");
    }
    for list in [
        "c,100,A,C,CAT,0.1,C\nc,200,A,C,TTN,c:200:A:C,A\n",
        "c\t100\tA\tC\tcobalamin G disease\nc\t200\tA\tC\tN/A\n",
        "c\t100\t.\tA\tC\t50\tPASS\tAA=T;AC=1\nc\t200\t.\tA\tC\t.\t.\t.\n",
        "CHROM,POS,REF,ALT,ancestral,alt_reads\nc,100,A,C,T,7\nc,200,A,C,G,9\n",
    ] {
        assert_eq!(listed(&sandbox, list, ""), "Ann@100 Bea@200", "{list}");
    }
}

#[test]
fn titles_of_a_pedigree_are_no_row_though_none_is_known() {
    let sandbox = study("");
    let ask = "fetch study --carriers --de-novo --pedigree table";
    for (table, reason) in [
        ("offspring,sire,dam,herd\nAnn,Bea,Cleo,Ann\n", "line 1: this may be a line of titles"),
        ("Kind Vater Mutter Haus Art Jahr\nAnn Bea Cleo Ann 1 2\n", "line 1: this may be"),
        ("#offspring,sire,dam,herd\nAnn,Bea,Cleo,F\n", "line 2: the sample Ann stands in"),
    ] {
        sandbox.write("table", table);
        sandbox.fails(&format!("{ask} -o none"), reason);
    }
    for table in [
        "g x y z 1 2\nf Ann Bea Cleo 2 2\n",
        "g x 0 0\nAnn Ann Bea Cleo\n",
        "f Ann Bea Cleo\ng x y z\n",
    ] {
        sandbox.write("table", table);
        sandbox.ok(&format!("{ask} -o found --overwrite"));
    }
}
