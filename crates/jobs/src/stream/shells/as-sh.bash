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
        local __format=${1-}
        [[ $__format != -- ]] || __format=${2-}
        if [[ $__format == *@(\\[xuUE\"\'?]|%*([-+ #0-9.*])[aAeEfFgG])* || ($__format == *%*([-0-9.*])b* && $* == *\\[xuUE]*) ]]; then
            /sluice/dash -c 'printf "$@"' "$0" "$@"
        else
            builtin printf "$@"
        fi
    }

    # Dash stops at a variable in arithmetic that is no number. Bash would take `NA` for 0, and a date for a difference.
    __sluice_demand_numbers() {
        local - IFS=' ' __rest=$BASH_COMMAND __quotes= __sum __name
        set -f
        while [[ $__rest == *'$(('* ]]; do
            __quotes+=${__rest%%'$(('*} __rest=${__rest#*'$(('}
            __quotes=${__quotes//[!\']/} __sum=${__rest%%'))'*}
            # Quotations, substitutions and assignments have names that are not read here.
            [[ $((${#__quotes} % 2)) == 0 && $__sum != *@('$('|'`'|'${'*[#%:]*'}'|[[:word:]\ ]=[!=])* ]] || continue
            for __name in ${__sum//[![:word:]\$\{]/ }; do
                [[ $__name != [[:alpha:]]*([[:word:]]) ||
                    ${!__name-} == *([[:space:]])?(?([-+])@(+([0-9])|0[xX]+([[:xdigit:]])))*([[:space:]]) ]] && continue
                builtin printf 'failed since it calculates with %s, and %.100q is no whole number\n' "$__name" "${!__name}" >/proc/1/fd/8
                builtin kill -KILL 0
            done
        done
    }

    # Only dash reads a number before a carriage return, and finds no file newer than a missing one.
    __sluice_test() {
        local IFS=' '
        if [[ $* == *' -'[no]'t '* || $* == *' -'@(eq|ne|[lg][te])' '* ]]; then /sluice/dash -c '"$@"' "$0" "$@"; else builtin "$@"; fi
    }

    # Each command costs a run of the DEBUG trap, so the usual cases take few.
    echo() { case $* in -* | *\\*) __sluice_echo "$@" ;; *) builtin echo "$@" ;; esac }
    printf() { case ${1-} in -- | *\\[!nt]* | *%[!sd]*) __sluice_printf "$@" ;; *) builtin printf "$@" ;; esac }
    test() { case $* in *$'\r'* | *-[no]t*) __sluice_test test "$@" ;; *) builtin test "$@" ;; esac }
    [() { case $* in *$'\r'* | *-[no]t*) __sluice_test [ "$@" ;; *) builtin [ "$@" ;; esac }

    # Under `set -x`, the trace of these functions would otherwise follow `echo ... 2>&1` into the output.
    __sluice_hide_from_trace() {
        echo() { { local - && set +x; } 2>/dev/null; __sluice_echo "$@"; }
        printf() { { local - && set +x; } 2>/dev/null; __sluice_printf "$@"; }
        test() { { local - && set +x; } 2>/dev/null; __sluice_test test "$@"; }
        # POSIX allows no function of this name.
        local - && set +o posix
        [() { { local - && set +x; } 2>/dev/null; __sluice_test [ "$@"; }
    }
    [[ ! -o xtrace ]] || __sluice_hide_from_trace
fi

. "$BASH_ENV"
set -o posix
: __sluice_end
