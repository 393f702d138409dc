BASH_ARGV0=$1; shift; eval "$__sluice_script"
# That runs the text of `bash -c` from a file. It stands first, since line numbers count from it.
