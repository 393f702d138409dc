# Bash reads this before a script for `sh`, and then runs it as `sh` would.
BASH_ENV=/sluice/scripts/failures.bash

if [[ -e /sluice/dash ]]; then
    __sluice_is_dash=yes
    set +o braceexpand
    shopt -s localvar_inherit 2>/dev/null || :
    shopt -u globskipdots 2>/dev/null || :
    # To dash, these are names like any other.
    unset BASH BASH_VERSION RANDOM SRANDOM SECONDS EPOCHSECONDS EPOCHREALTIME GROUPS HISTCMD DIRSTACK \
        HOSTNAME HOSTTYPE MACHTYPE OSTYPE

    # Its only option is -n, and it knows the escapes of %b but for four.
    __sluice_echo() {
        local IFS=' ' __end='\n' __text
        [[ ${1-} != -n ]] || { __end= && shift; }
        __text="$*"
        if [[ $__text == *\\[xuUE]* ]]; then
            __text=${__text//'\\'/'\0134'}
            __text=${__text//'\x'/'\0134x'} __text=${__text//'\u'/'\0134u'}
            __text=${__text//'\U'/'\0134U'} __text=${__text//'\E'/'\0134E'}
        fi
        builtin printf "%b$__end" "$__text"
    }

    # Bash also has more escapes here, and rounds fractions from a longer type.
    __sluice_printf() {
        if [[ ${1-} == *@(\\[xuUE\"\'?]|%*([-+ #0-9.*])[aAeEfFgG])* || (${1-} == *%*([-0-9.*])b* && $* == *\\[xuUE]*) ]]; then
            /sluice/dash -c 'printf "$@"' "$0" "$@"
        else
            builtin printf "$@"
        fi
    }

    # Each command costs a run of the DEBUG trap, so the usual cases take few.
    echo() { case $* in -* | *\\*) __sluice_echo "$@" ;; *) builtin echo "$@" ;; esac }
    printf() { case ${1-} in *\\[!nt]* | *%[!sd]*) __sluice_printf "$@" ;; *) builtin printf "$@" ;; esac }

    # Under `set -x`, the trace of these functions would otherwise follow `echo ... 2>&1` into the output.
    __sluice_hide_from_trace() {
        echo() { { local - && set +x; } 2>/dev/null; __sluice_echo "$@"; }
        printf() { { local - && set +x; } 2>/dev/null; __sluice_printf "$@"; }
    }
    [[ ! -o xtrace ]] || __sluice_hide_from_trace
fi

. "$BASH_ENV"
set -o posix
: __sluice_end
