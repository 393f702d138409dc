// One night on a cohort in a folder or on S3: tasks count its new files, and then one delivers the changes.
//
//   sluice cohort init /shared/study --reference ref.fa --genotypes
//   nextflow run examples/nextflow --cohort /shared/study --reads 'reads/*.cram' --output /shared/tonight
//
// The cohort and the output are given as absolute paths or URLs, and are not staged. A cohort knows a file by its name
// without its folder, so the links that Nextflow stages are the same files to it.

process ADD {
    cpus 8
    memory '8 GB'
    errorStrategy 'retry'

    input:
    path reads

    output:
    val true

    script:
    """
    sluice cohort add '${params.cohort}' --threads ${task.cpus} ${reads}
    """
}

process UPDATE {
    cpus 8
    memory '8 GB'
    cache false

    input:
    val added

    script:
    """
    sluice cohort update '${params.cohort}' --threads ${task.cpus} -o '${params.output}'
    """
}

workflow {
    batches = channel.fromPath(params.reads, checkIfExists: true).collate(10)
    UPDATE(ADD(batches).collect())
}
