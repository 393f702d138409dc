# Bash reads this before a script for `sh`, and then runs it as `sh` would.
BASH_ENV=/sluice/scripts/failures.bash

if [[ -e /sluice/dash ]]; then
    __sluice_is_dash=yes
    set +o braceexpand
    shopt -s localvar_inherit 2>/dev/null || :
    shopt -u globskipdots 2>/dev/null || :
    # To dash, these are names like any other.
    unset BASH BASH_VERSION RANDOM SRANDOM SECONDS EPOCHSECONDS EPOCHREALTIME GROUPS HISTCMD DIRSTACK \
        HOSTNAME HOSTTYPE MACHTYPE OSTYPE OPTERR SHLVL
    [[ $UID ]] || unset UID
    [[ $EUID ]] || unset EUID
    [[ ${SHELL@a} == *x* ]] || unset SHELL
    [[ ${TERM@a} == *x* ]] || unset TERM

    __sluice_refuse() {
        builtin printf 'failed since it has `%.100s`, which sh and bash read differently; do without that, or name bash\n' \
            "${1//$'\n'/ }" >/proc/1/fd/8
        builtin kill -KILL 0
    }

    # The commands and the expansions that dash parses, but that only bash knows.
    __sluice_commands='^([[:alnum:]_]+=[^ "'\''(`]* |IFS=[^r]* )*(\(\(|[[:alnum:]_]+(\+|\[[^ ]*\])=|read( -r)*( -r?[^rp -]|$| <)|'
    __sluice_commands+='(\[\[|let|declare|typeset|source|mapfile|readarray|shopt|pushd|popd|dirs|disown|caller|compgen|enable|'
    __sluice_commands+='printf -v|(local|type|exec) -[[:alpha:]]+|export -[fn])( |$))'
    __sluice_expansions='\$(\{?(_|-|LINENO|PIPESTATUS|FUNCNAME|SHELLOPTS|BASH(PID|OPTS|_SOURCE|_SUBSHELL|_VERSINFO))([^[:alnum:]_]|$)|'
    __sluice_expansions+='\{(![[:alnum:]_]|#?([[:alnum:]_]+|[@*])([[/^,@]|:[^-=?+]))|\(\(([^()$`]|\$[[:alnum:]_]|\([^()]*\))*(--|\+\+|\*\*|,|[0-9]#))'
    # These list the shell's own state, in its own words.
    __sluice_lists='^(set( -o)?|(export|readonly)( -p)?|alias|hash|jobs( -l)?|times|kill -l|ulimit -[HS]?a)( [12]?>.*)?$'
    declare -A __sluice_portable=()
    __sluice_covered=

    # Runs before each command, so it also sees those from `eval` and `.`, and none that the script passes over.
    __sluice_keep_to_dash() {
        [[ ${LC_ALL-} == C ]] || __sluice_forget_locale LANG LC_CTYPE LC_COLLATE LC_ALL
        [[ $BASH_COMMAND != *'$(('* ]] || __sluice_demand_numbers
        [[ ! $__sluice_covered ]] || { unset -f "$__sluice_covered"; __sluice_covered=; }
        [[ "$BASH_COMMAND " != @(cd|type|umask|ulimit|'command '@(-[vV]|echo|printf))' '* ]] ||
            declare -F "${BASH_COMMAND%% *}" >/dev/null || __sluice_cover "${BASH_COMMAND%% *}"
        [[ $BASH_COMMAND != *'$?'* || $1 != 1 ]] || __sluice_demand_files
        [[ $1 == @(0|141) ]] || __sluice_demand_silence "$1"
        [[ "$BASH_COMMAND " != 'return '* || ${FUNCNAME[2]-main}${BASH_LINENO[2]-0} != main0 || -v __sluice_is_ending ]] ||
            __sluice_refuse "$BASH_COMMAND"
        [[ ! ${__sluice_portable[/$BASH_COMMAND]-} ]] || return 0
        local __rest=$BASH_COMMAND __head= __form
        __sluice_portable[/$__rest]=yes
        [[ ! $__rest =~ $__sluice_commands ]] || declare -F -- "${__rest%% *}" >/dev/null || __sluice_refuse "$__rest"
        [[ ! $__rest =~ $__sluice_lists || $__rest == *' '@('1>&2'|'> /dev/'@(null|stderr))* || ($__rest == export* && $__sluice_script$__sluice_last != *export*([ p-])'|'*) ]] ||
            __sluice_refuse "$__rest"
        case $__rest in 'for '*) __rest+='; do :; done' ;; 'case $- in '* | 'case "$-" in '*) return 0 ;; 'case '*) __rest+=' esac' ;; esac
        # A broken substitution in its place is a syntax error, unless that place is quoted.
        while [[ $__rest =~ $__sluice_expansions ]]; do
            __form=$BASH_REMATCH __head+=${__rest%%"$__form"*} __rest=${__form:1}${__rest#*"$__form"}
            [[ $__head == *[\\$] ]] || /sluice/dash -nc "$__head\$(;)\$$__rest" || __sluice_refuse "$BASH_COMMAND"
            __head+=\$
        done
    }

    # Puts a function in the place of the builtin $1, for one command.
    __sluice_cover() {
        __sluice_covered=$1
        eval "$1() { { local - && set +x; } 2>/dev/null; __sluice_builtin $1 \"\$@\"; }"
    }

    # Runs a builtin, with the words and the status that dash has for it.
    __sluice_builtin() {
        local __sluice_status=0 __name
        unset -f "$1" && __sluice_covered=
        case "$1 ${2-}" in
        'command echo' | 'command printf') "__sluice_$2" "${@:3}" || __sluice_status=$? ;;
        'command -v') builtin "${@:1:3}" || __sluice_status=127 ;;
        'command -V' | 'type '*)
            [[ $1 == type ]] || set -- type "${3-}"
            for __name in "${@:2}"; do
                if [[ $__name != @(echo|printf|test|\[|wait) ]] && declare -F -- "$__name" >/dev/null; then
                    builtin echo "$__name is a shell function"
                else
                    PATH=${PATH-} /sluice/dash -c 'type "$1"' "$0" "$__name" || __sluice_status=$?
                fi
            done
            ;;
        *) builtin "$@" || __sluice_status=2 ;;
        esac
        return "$__sluice_status"
    }

    # The script is about to read a status of 1. If a redirection has failed, dash would have 2.
    __sluice_demand_files() {
        [[ $BASH_COMMAND != @('exit '*|'return '*|*' 1>&2'|*'$?'?(\")' '@(-eq|-ne|-gt|=|!=)' '?(\")0*) ]] || return 0
        __sluice_has_its_files || __sluice_refuse "$__sluice_last; $BASH_COMMAND"
    }

    # The last command has ended with the status $1. If the shell itself has complained, the script must not have kept its words.
    __sluice_demand_silence() {
        local __words=${__sluice_last#+([[:word:]])=?(\")'$('}
        [[ $__words != *@('2> /dev/null'|'> /dev/null 2>&1')* ]] || return 0
        [[ $__sluice_is_heard || "$__words;${__sluice_at_depth[*]:0:__sluice_depth}" =~ $__sluice_kept ||
            $__sluice_script =~ (exec|[\}\)]|done|fi|esac)[^\;$'\n']*$__sluice_kept ]] || return 0
        # A "no" and a program's own failure draw no complaint. A signal, a missing program and a failed builtin do.
        if [[ "$1 $__words " == @(+([0-9])' command -v'|'1 '@('['|test|read|getopts))' '* || ($1 != @(12[6-9]|1[3-5]?) &&
            "$__words " != @('['|test|read|getopts|cd|.|exec|export|hash|kill|printf|set|shift|trap|ulimit|umask|unalias|unset)' '*) ]]; then
            __sluice_has_its_files && return 0
        fi
        builtin printf 'failed since it keeps the complaint of the shell about `%.100s`, which sh and bash word differently; add 2>/dev/null, or name bash\n' \
            "${__words//$'\n'/ }" >/proc/1/fd/8
        builtin kill -KILL 0
    }
    # A redirection of standard error, and whether this shell's caller has made one.
    __sluice_kept=' 2>(&[13-9]|>? *([^ &/]|/[^d]))' __sluice_is_heard=
    [[ /dev/stderr -ef /proc/1/fd/2 || /dev/stderr -ef /dev/null ]] || __sluice_is_heard=yes

    # Whether the redirections of the last command could be made.
    __sluice_has_its_files() {
        local - __rest=$__sluice_last __file __way __form='^(.*) [0-9]?(<|>>?) (("[^"`(=?]*"|[[:alnum:]_./${}-])+)$'
        set +u
        while __rest=${__rest% 2>&1} && [[ $__rest =~ $__form ]]; do
            __rest=${BASH_REMATCH[1]} __way=${BASH_REMATCH[2]}
            eval "__file=${BASH_REMATCH[3]}"
            [[ ${BASH_REMATCH[3]} != *'$'?(\{)[0-9@*]* && $__file != /dev/* ]] || continue
            [[ $__file == */* ]] || __file=./$__file
            [[ ($__way == '<' && -r $__file) || ($__way != '<' && ! -d $__file && (-w $__file || (! -e $__file && -w ${__file%/*}/))) ]] ||
                return 1
        done
    }

    # Dash knows only bytes, whatever locale it gives to programs. So these variables are all set to C, and
    # then get their values back through REPLY, which bash does not notice.
    __sluice_forget_locale() {
        (($#)) || return 0
        local __value=${!1-}
        [[ ! $__value ]] || builtin printf -v "$1" C || __sluice_refuse "readonly $1"
        __sluice_forget_locale "${@:2}"
        local -n REPLY=$1
        [[ ! $__value ]] || builtin read -r <<<"$__value"
    }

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
        if [[ $__format == *@(\\[xuUE\"\'?]|%*([-+ #0-9.*])[aAeEfFgGqQ\(])* || ($__format == *%*([-0-9.*])b* && $* == *\\[xuUE]*) ]]; then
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
                    ${!__name-} != *@([1-9][0-9]|9)??????????????????* &&
                    ${!__name-} == *([[:space:]])?(?([-+])@(+([0-9])|0[xX]+([[:xdigit:]])))*([[:space:]]) ]] && continue
                builtin printf 'failed since it calculates with %s, and %.100q is no whole number\n' "$__name" "${!__name}" >/proc/1/fd/8
                builtin kill -KILL 0
            done
        done
    }

    # Only dash reads a number before a carriage return, and finds no file newer than a missing one. It also knows fewer tests.
    __sluice_test() {
        local IFS=' '
        [[ $* != *' == '* ]] || /sluice/dash -c '"$@" 2>/dev/null; [ $? != 2 ]' "$0" "$@" || __sluice_refuse "$*"
        if [[ $* == *' -'@([no]t|[aovNR])' '* || $* == *' -'@(eq|ne|[lg][te])' '* ]]; then /sluice/dash -c '"$@"' "$0" "$@"; else builtin "$@"; fi
    }

    # Each command costs a run of the DEBUG trap, so the usual cases take few.
    echo() { case $* in -* | *\\*) __sluice_echo "$@" ;; *) builtin echo "$@" ;; esac }
    printf() { case ${1-} in -- | *\\[!nt]* | *%[!sd]*) __sluice_printf "$@" ;; *) builtin printf "$@" ;; esac }
    test() { case $* in *$'\r'* | *-[no]t* | *==* | *-[vNR]' '* | -[ao]* | *[\!\(ao]' -'[ao]*) __sluice_test test "$@" ;; *) builtin test "$@" ;; esac }
    [() { case $* in *$'\r'* | *-[no]t* | *==* | *-[vNR]' '* | -[ao]* | *[\!\(ao]' -'[ao]*) __sluice_test [ "$@" ;; *) builtin [ "$@" ;; esac }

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
[[ ! -v __sluice_posixly ]] || { export POSIXLY_CORRECT=$__sluice_posixly && unset __sluice_posixly; }
: __sluice_end
