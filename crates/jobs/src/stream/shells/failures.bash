# Every bash in a sandbox reads this before its script. It sets traps that look for a failure which the
# script has not tested, and that then end the whole try. The script sees no other status, and runs no
# other commands, so a script that is let finish has computed what it would anywhere.
#
# The traps run under the script's own options, functions and IFS. They leave `$_` and BASH_REMATCH alone.

# The system's own scripts are judged by their status, like its other programs.
[[ ! -v BASH_EXECUTION_STRING && $0 == ?(/usr)/@(bin|sbin|lib|share)/* && ${0##*/} != @(bash|sh|dash) ]] && return
. /sluice/scripts/traps.bash

# Takes a status and a command. Process 1 holds the pipe for verdicts, and outlives the signal.
__sluice_fail() {
    builtin printf 'failed with status %s in `%.300s`%s\n' "$1" "${2//$'\n'/ }" "${3-}" >/proc/1/fd/8
    builtin kill -KILL 0
}

# Takes the reason why the script cannot be watched.
__sluice_decline() {
    builtin printf 'failed since %.500s\n' "${1//$'\n'/ }" >/proc/1/fd/8
    builtin kill -KILL 0
}

# Whether the status $1 of the command $2 means "no", rather than that something went wrong.
__sluice_is_answer() {
    local __words=${2#\\}
    while [[ $__words == +([[:word:]])=*' '* && $__words != +([[:word:]])=?(\")'$('* ]]; do __words=${__words#* }; done
    [[ $__words != +([[:word:]])=?(\")'$('* ]] || __words=${__words#*'('}
    while [[ $__words == @(command|builtin)' '[!-]* || $__words == 'command -p '[!-]* ]]; do __words=${__words#* } __words=${__words#-p }; done
    # A look at a file or for a program, whose complaint is thrown away.
    [[ $__words == *@('2> /dev/null'|'&> /dev/null'|'> /dev/null 2>&1')* &&
        $__words == @(@(ls|stat|touch|mkdir|rmdir|rm|cd|unalias|unset|complete)' '|*' --'@(version|help)' ')* ]] && return 0
    # A program that is asked only to check a file.
    local __bare=$__words
    __sluice_drop_quotations __bare
    if [[ $__bare != *@(' | '|';'|'&&')* ]]; then
        [[ $1 == [12] && "$__words " == @(gzip|gunzip|pigz|bgzip|bzip2|xz|zstd)?(' '*)' '@(-*([qv])t*([qv])|--test)' '* ]] && return 0
        [[ $1 == 1 && "$__words " == @(sort|md5sum|sha+([0-9])sum)?(' '*)' '@(-*([nru])[cC]*([nru])|--check)' '* ]] && return 0
        [[ $1 -lt 126 && $__words == 'samtools quickcheck '* || "$1 $__words" == '1 jq -e '* ]] && return 0
    fi
    [[ $1 == 1 || "$1 $__words" == '127 '@(type|'command -'[vV])' '* ]] || return 1
    case ${__words%% *} in
    '[' | '[[' | '(('* | test | let | false | read | return | command | type | hash | kill | shift | getopts) ;;
    grep | [efprz]grep | z[ef]grep | [blx]zgrep | zstdgrep | */grep | */[efprz]grep | '$'*grep | rg | cmp | diff | expr | which) ;;
    *) return 1 ;;
    esac
}

# Takes the quotations out of the variable $1, so that what they hold does not pass for syntax.
__sluice_drop_quotations() {
    local __rest=${!1//\\?/_} __kept= __head __mark
    while __head=${__rest%%[\'\"]*} __mark=${__rest:${#__head}:1} && [[ $__mark && ${__rest:${#__head}+1} == *"$__mark"* ]]; do
        __kept+=${__head}_ __rest=${__rest:${#__head}+1} __rest=${__rest#*"$__mark"}
    done
    builtin printf -v "$1" %s "$__kept$__rest"
}

# Whether the script pipes the command $1 into a loop or a block in the background. That pipeline is the
# shortest text from there on that bash can parse.
__sluice_feeds_a_job() {
    local __rest=${__sluice_texts[/$__sluice_file]} __tail __pipeline __piece __key="$__sluice_file & $1"
    [[ ! ${__sluice_places[$__key]+known} ]] || __rest=
    __sluice_places[$__key]+=
    while [[ $__rest == *"$1 | "* ]]; do
        __rest=${__rest#*"$1 | "} __tail=$__rest __pipeline=
        [[ ${__rest:0:6} == @(while|until|for|if|case|[\{\(])' '* ]] || continue
        while [[ $__tail == *'&'* ]]; do
            __piece=${__tail%%[$';&\n']*} __pipeline+=$__piece __tail=${__tail:${#__piece}}
            if [[ $__piece == *@(done|fi|esac|[\}\)])* || $__pipeline == *[\<\>]"&$__piece" ]] &&
                BASH_ENV= /sluice/bash -O extglob -nc "$__pipeline"; then
                [[ $__tail != '&'* || $__tail == '&'[\&\>]* ]] || __sluice_places[$__key]=b
                break
            fi
            __pipeline+=${__tail:0:1} __tail=${__tail:1}
        done
    done
    [[ ${__sluice_places[$__key]} ]]
}

# Sets `__sluice_where` to a letter for each place where the script has the command $1: `p` before `|`,
# `t` in a condition, `o` before `||`, `c` before `&&`, `b` before `&`, `l` last in a block, and `a` elsewhere.
# Bash prints a script with each list on one line, and with each command as it is in BASH_COMMAND.
__sluice_find() {
    local __key="$__sluice_file $1" __text __before __after __next
    __sluice_where=${__sluice_places[$__key]-}
    [[ ! ${__sluice_places[$__key]+known} ]] || return 0
    [[ ${__sluice_texts[/$__sluice_file]+known} ]] || __sluice_texts[/$__sluice_file]=$(
        if [[ -f $__sluice_file && $__sluice_file != /sluice/command ]]; then __text=$(<"$__sluice_file"); else __text=$__sluice_script; fi
        BASH_ENV= /sluice/bash --pretty-print -O extglob /dev/stdin <<<"$__text" || :
    )
    __text=${__sluice_texts[/$__sluice_file]}
    while [[ $1 && $__text == *"$1"* ]]; do
        __before=${__text%%"$1"*}
        __text=${__text:${#__before}+${#1}}
        __before=${__before: ${#__before} > 999 ? -999 : 0} __after=${__text:0:999}
        __before=${__before##*$'\n'}
        if [[ $__after == ' && '* && $__before != *'"$('* ]]; then
            __sluice_drop_quotations __before && __sluice_drop_quotations __after
            while [[ ${__after%%[$';\n']*} == *' && { '* && ${__after#*' && { '} == *[[:space:]]'}'* ]]; do
                __after="${__after%%' && { '*} && _${__after#*' && { '*[[:space:]]\}}"
            done
        fi
        __next=${__after#"${__after%%[$';\n']*}"} __after=${__after%%$'\n'*}
        [[ $__before != *[![:space:]\(\`] && $__after == ?([\;\)\`]*|' '[\|\&\)\}]*) ]] || continue
        __before=${__before##*'; '} __after=${__after%%'; '*}
        # A condition does not test the commands in the middle of its substitutions.
        [[ $__after || ${__before##*[\$\<]\(} == *')'* ]] || __before=${__before##*[\$\<]\(}
        if [[ $__after == ' | '* ]]; then
            __sluice_where+=p
        elif [[ $__after == ' &'?([!\&]*) ]]; then
            __sluice_where+=b
        elif [[ $__after == *' || '* ]]; then
            __sluice_where+=o
        elif [[ " $__before" == *' '@(if|elif|while|until|!)' '* ]]; then
            __sluice_where+=t
        elif [[ $__after == ' && '* ]]; then
            # The status of the last list in a function or a script is judged where that was called.
            if [[ $__after != *@([\)\`]|' &'?(' '*)) && ($__next == $'\n}'* ||
                (! $__next && ${#__text} -lt 999 && $__sluice_lax != *x* && /proc/$PPID/exe -ef /sluice/bash)) ]]; then
                __sluice_where+=l
            else
                __sluice_where+=c
            fi
        elif [[ "${__text:0:80} " == *([\;[:space:]])?([\)\}]*|@(fi|done|esac|else|elif|then|do)[![:word:]]*) || $__text == *([[:space:]])';;'* ]]; then
            __sluice_where+=l
        elif [[ ${__text:0:80} == *([\;[:space:]])*(@(if|while|until|!)' ')'( '* ]]; then
            # DEBUG does not run before a subshell, so the status may be that subshell's.
            __sluice_where+=l
        else
            __sluice_where+=a
        fi
    done
    __sluice_places[$__key]=$__sluice_where
}

# Finds the command $1 in the text $2 instead, which is as bash prints it.
__sluice_find_in() {
    local __sluice_file=
    local -A __sluice_places=() __sluice_texts=([/]=$2)
    __sluice_find "$1"
}

# Prints the text of the latest `eval` as a function, if its words can be expanded once more without running anything.
__sluice_print_eval() {
    local __words=${__sluice_eval#*eval } __tries __text
    [[ $__sluice_eval && $__words != *'$('* && $__words != *'`'* && $__words != *[\<\>]'('* ]] || return 0
    # Redirections follow the words, and are a syntax error in an array.
    for __tries in 1 2 3 4 5 6 7; do
        __text=$(set +eu; eval "set -- $__sluice_eval_arguments; __words=($__words)" && IFS=' ' && builtin printf %s "${__words[*]}") && break
        __words=${__words% *}
    done
    BASH_ENV= /sluice/bash --pretty-print -O extglob /dev/stdin <<<"_() { $__text"$'\n}' || :
}

# Finds the command $1, also in *late* text, which the script does not contain: the functions that exist by now, and what
# was last given to `eval`. The last command of that has the places of the `eval`.
__sluice_find_late() {
    __sluice_find "$1"
    [[ ! $__sluice_where && $__sluice_has_late_text ]] || return 0
    local __functions __inner
    __functions=$(IFS=$'\n' && set -f && declare -f wait $(compgen -A function -X '__sluice_*'))
    __sluice_find_in "$1" "$__functions"
    [[ ! $__sluice_where && $1 != "$__sluice_eval" ]] || return 0
    __sluice_find_in "$1" "$(__sluice_print_eval)"
    [[ $__sluice_where == *l* ]] || return 0
    __inner=${__sluice_where//l/}
    __sluice_file=$__sluice_eval_file __sluice_find_late "$__sluice_eval"
    __sluice_where+=$__inner
}

# Judges the status $1 of the command $2, which was not found in any text, and for which ERR was silent.
# `tool || other` and `tool && next; other` run the same commands, so only the text could tell that it was tested.
__sluice_judge_unplaced() {
    local __line=${2%%$'\n'*} __before __written=${__sluice_script//[[:blank:]]/}
    # These stand for the commands of an EXIT trap that the script has set last of all.
    [[ $2 != @(': __sluice_end'|'eval "$__sluice_script"'|'trap '*) ]] || return 0
    # Bash moves a here-document, and does not print what is in quotations or backticks in its own way.
    [[ $__line != *'<<'* || ${__sluice_texts[/$__sluice_file]} != *"$__line"* ]] || return 0
    __line=${__line//[[:blank:]]/} __written=${__written//\\$'\n'/}
    if [[ $__written == *"$__line"* ]]; then
        __before=${__written%%"$__line"*} __written=${__written:${#__before}+${#__line}}
        [[ ${__written%%[$';\n']*} != *'||'* && ${__before##*[$';\n']} != ?(*[\'\"\`])@(if|elif|while|until|!)* ]] || return 0
    fi
    # A shell that has called this one gets the status of its last command.
    [[ ! -v __sluice_is_ending || $BASHPID != "$$" || $__sluice_lax == *x* || ! /proc/$PPID/exe -ef /sluice/bash ]] || return 0
    # So does the script, if `eval` has ended with it.
    __sluice_find_in "$BASH_COMMAND" "${__sluice_texts[/$__sluice_file]//"$__sluice_eval"/}"
    if [[ $__sluice_eval && ($__sluice_where || $BASH_COMMAND == "$2") ]]; then
        __sluice_file=$__sluice_eval_file __sluice_find_late "$__sluice_eval"
        [[ $__sluice_where != *[tol]* ]] || return 0
    fi
    __sluice_fail "$1" "$2" ', in text from a pipe or a substitution, where no test of that can be seen; put the text in a file'
}

# Whether the command $1 stands only before an untested `&&` in the script as it was written. Bash does not print
# what is in quotations or backticks in its own way, and it moves a here-document.
__sluice_is_written_before_and() {
    local __rest=${__sluice_script//[[:blank:]]/} __command=${1%%$'\n'*} __before
    __rest=${__rest//\\$'\n'/} __command=${__command//[[:blank:]]/}
    [[ $__command && $__rest == *"$__command"* ]] || return 1
    while [[ $__rest == *"$__command"* ]]; do
        __before=${__rest%%"$__command"*} __rest=${__rest:${#__before}+${#__command}}
        [[ ${__rest%%$'\n'*} == '&&'*[!\&\{\(\|] && ${__rest%%$'\n'*} != *'||'* &&
            ${__before##*$'\n'} != *@(if|while|until|!)* && $__before != *[\&\|]$'\n' ]] || return 1
    done
}

# Judges the status $1 of the last command at the depth of calls $2. With $3, the statuses are as they were before that.
# ERR is silent before `&&`, and all through a block that is tested.
__sluice_judge_command() {
    local __is_old=$3
    [[ $__sluice_lax != *e* && ! $__sluice_failed ]] || return 0
    # After a function, the status is that of its last command, and the place is that of the call.
    local __command=${__sluice_at_depth[$2]-}
    (($2 <= __sluice_depth)) && [[ $__command != @(for|case|select)' '* ]] || return 0
    [[ $__sluice_last == @('['|test)' '* ]] || ! declare -F -- "${__sluice_last%% *}" >/dev/null || return 0
    local __is_answer=
    ! __sluice_is_answer "$1" "$__sluice_last" || __is_answer=yes
    # Under `set -e`, even a "no" ends a condition's substitution in dash, and not in bash.
    [[ ! $__is_answer || (${__sluice_is_dash-} && -o errexit && $BASHPID != "$$") ]] || return 0
    # A status stays while a pipeline or other text is started, and while a function or the script is left.
    [[ ! $__is_old || (! $__sluice_is_piping && "${__sluice_last#\\} " != @(eval|.|source|return|exit)' '*) ]] || return 0
    __sluice_find_late "$__command"
    [[ $__sluice_where != *p* || $1 != "${__sluice_judged##* }" ]] || return 0
    # After an error in arithmetic, bash leaves all loops and functions, and goes on without ERR.
    [[ $__sluice_where == *[bp]* || $__sluice_last != @(@(echo|printf|local)' '*'$(('*|+([![:space:]])=?(\")'$(('*'))'?(\")) ]] ||
        __sluice_fail "$1" "$__sluice_last"
    [[ $__is_answer || $__sluice_where != *c* ]] || __sluice_fail "$1" "$__command && ..."
    if [[ ! $__is_answer$__sluice_where ]] && __sluice_is_written_before_and "$__command"; then
        # The status of a text's last list is that of `eval`, which the script may test.
        __sluice_find "$BASH_COMMAND"
        [[ $__command$__sluice_outer != *@('<<'|'`')* && ($__sluice_where || $BASH_COMMAND == "$__command") ]] || __sluice_fail "$1" "$__command && ..."
        return 0
    fi
    [[ $__is_answer$__sluice_where || ! $__sluice_has_late_text ]] || { __sluice_judge_unplaced "$1" "$__command"; return 0; }
    # A tested function may pass the status on by hand.
    [[ $BASHPID != "$$" || $BASH_COMMAND != @('return '|?('local ')+([[:word:]])=)?(\")'$?'?(\") ]] || return 0
    [[ ${__sluice_where//p/} != +(a) ]] || __sluice_fail "$1" "$__command"
}

# Whether the status $1 of the command $2 is a search's "no", in a pipeline that ends a tested function, block or loop.
__sluice_is_tested_no() {
    local __depth __search=$2 __after __end=$'(done|fi|esac|[})])( [0-9]?[<>][^;\n]*)? \\|\\| '
    __sluice_find "$__sluice_last"
    # DEBUG does not run for a loop in a pipeline, so the last command that it has seen feeds that loop.
    [[ $__sluice_where != *p* ]] || __search=${__sluice_recent[(__at + 1) & 31]-}
    [[ "$1 $__search" == '1 '?([efz])grep' '* && $__sluice_where == *[lp]* ]] || return 1
    __after=${__sluice_texts[/$__sluice_file]#*"$__sluice_last"}
    ! ([[ $__after =~ $__end ]]) || return 0
    for ((__depth = __sluice_depth - 1; __depth > 0; __depth--)); do
        __sluice_find "${__sluice_at_depth[__depth]-}"
        [[ $__sluice_where != *[to]* ]] || return 0
    done
    return 1
}

# Takes the statuses of a pipeline, and judges all but the last. Status 141 is no failure: that
# command's reader had all that it wanted.
__sluice_judge_pipeline() {
    local __status __at=$((__sluice_steps - $#))
    if [[ $* == "$__sluice_judged" ]]; then
        # The statuses stay the same until another command has ended.
        __sluice_find "${__sluice_recent[(__sluice_steps - 1) & 31]-} | $__sluice_last"
        [[ $__sluice_where && $__sluice_where != *[bp]* ]] || return 0
    fi
    for __status in "${@:1:$#-1}"; do
        __at=$((__at + 1))
        [[ $__status == @(0|141) ]] && continue
        # A "no" adds nothing to a pipeline that is false anyway, or whose script has said that only its end counts.
        [[ (${*: -1} != @(0|141) || $__sluice_lax == *p*) && ${__sluice_recent[__at & 31]-} != false ]] &&
            __sluice_is_answer "$__status" "${__sluice_recent[__at & 31]-}" && continue
        __sluice_is_tested_no "$__status" "${__sluice_recent[__at & 31]-}" && continue
        __sluice_find_late "$__sluice_last"
        # Without pipefail the script's test never sees this status, so it excuses only a "no".
        { [[ -o pipefail ]] || __sluice_is_answer "$__status" "${__sluice_recent[__at & 31]-}"; } &&
            [[ $__sluice_where == *[to]* || $__sluice_lax == *e* ]] ||
            __sluice_fail "$__status" "$__sluice_last" " or its pipeline, whose statuses were $*"
    done
}

# Judges the background jobs that have "ended". With "all" or a job's number, it waits for those instead.
__sluice_reap() {
    local __job __status
    for __job in "${!__sluice_jobs[@]}"; do
        [[ $1 == @(all|"$__job") || ($1 == ended && ! -e /proc/$__job) ]] || continue
        builtin wait "$__job" && __status=0 || __status=$?
        [[ $__status == @(0|141) || $__sluice_lax == *e* || ($__status -gt 128 && $__sluice_lax == *k*) ]] ||
            __sluice_fail "$__status" "${__sluice_jobs[__job]} &"
        unset '__sluice_jobs[__job]'
    done
}

# Leaves the jobs to the reaper, in case this shell is gone before them. Bash would take the status of one that
# ended in its last moment, and drop it. So with "exit" they are stopped, and let go on when the shell is gone.
__sluice_leave_jobs() {
    [[ ${#__sluice_jobs[@]} != 0 ]] || return 0
    local IFS=' ' __line __job __left=() __state __looks __gone __runs= __unended=()
    # A subshell can have no job control, and learns of a pipeline only at its end.
    for ((__looks = 0; __looks < 50 && BASHPID != $$; __looks++)); do
        [[ ${__sluice_piped[${!:-0}]-} && -e /proc/$!/exe ]] && /bin/sleep 0.02 || break
    done
    while IFS= read -r __line; do
        [[ $__line == @('['+([0-9])']'[-+\ ]|'    ')+( )+([0-9])' '* ]] || continue
        read -r __job __line <<<"${__line#'['*']'?}"
        [[ ! -e /proc/$__job || ${__sluice_dismissed[__job]-} ]] || __left[__job]=${__line##*'  '}
    done <<<"$(builtin jobs -l)"
    for __job in "${!__left[@]}"; do
        # Bash tells the statuses at a pipeline's start only once its end is over, or with job control.
        [[ ${__sluice_piped[__job]-} && -e /proc/$__job/exe && $__sluice_lax != *[ek]* ]] || continue
        [[ ${1-} != exec && (${1-} != exit || $BASHPID == "$$") ]] ||
            __sluice_decline "its background pipeline \`... ${__left[__job]}\` outlasts an exec or a subshell, where a failure in it could not be seen; wait for it"
    done
    if [[ ${1-} == exit && ${#__left[@]} != 0 && ! -o monitor ]]; then
        exec {__gone}> >(trap '' HUP INT TERM; builtin read -r || :; builtin kill -CONT "${!__left[@]}")
        # Only with job control does bash notice, and then tell the status of each program in a pipeline.
        set -m
        builtin kill -STOP "${!__left[@]}"
        for __job in "${!__left[@]}"; do
            # One that is already ending does not stop.
            for ((__looks = 0; __looks < 100; __looks++)); do
                read -r __state <"/proc/$__job/stat" && [[ ${__state##*') '} == [DRXZ]* ]] && __state=$(/bin/sleep 0.005) || break
            done
        done
        __state=$(/bin/sleep 0.005)
        set +m
    fi
    [[ $__sluice_lax != *e* ]] || return 0
    [[ $__sluice_script != *kill* ]] || builtin echo signal >>/proc/2/fd/9
    # Bash has the statuses of those programs of a pipeline that have ended before the others.
    while [[ ${#__left[@]} != 0 ]] && IFS= read -r __line; do
        [[ $__line != '['* ]] || __state= __runs=
        read -r __job __line <<<"${__line#'['*']'?}"
        [[ $__job == [1-9]*([0-9]) ]] || continue
        [[ $__line != @('Exit '|'Done('|Segm|Abort|Bus|Illegal|Float)* || $__line == ?????14[13]* ]] || __state=${__line%%'  '*}
        [[ ${__runs:=${__left[__job]-}} ]] || continue
        [[ ! $__state ]] || __sluice_fail "${__state//[!0-9]/}" "$__runs" " or its pipeline, which had \"$__state\""
        __unended[__job]=yes
    done <<<"$(builtin jobs -l)"
    for __job in "${!__left[@]}"; do
        builtin printf '%s %.300s\n' "$__job" "${__left[__job]}"
    done >>/proc/2/fd/9
    for __job in "${!__sluice_jobs[@]}"; do [[ -e /proc/$__job || ${__unended[__job]-} ]] || __sluice_reap "$__job"; done
}

# The last job that `wait` names gives its status to the script. A bare `wait` drops them all.
wait() {
    {
        local __sluice_job
        (($#)) || __sluice_reap all
        while [[ $# -gt 1 && $1 == +([0-9]) ]]; do __sluice_reap "$1" && shift; done
        [[ $# != 1 || $1 != %[%+] || ! ${__sluice_jobs[${!:-0}]+known} ]] || set -- "$!"
        for __sluice_job; do [[ $__sluice_job != +([0-9]) ]] || unset '__sluice_jobs[__sluice_job]'; done
    } 2>/dev/null
    builtin wait "$@" && return 0
    set -- "$?" "${__sluice_job-}"
    # This may be a status that only our pipefail has brought here, which the script must not act on.
    if [[ $__sluice_lax == *b* && ($2 != +([0-9]) || ${__sluice_piped[$2]-}) ]]; then
        (($1 != 141)) || return 0
        [[ $1 -gt 128 && $__sluice_lax == *k* ]] || __sluice_fail "$1" '... | ... &'
    fi
    return "$1"
}

# A missing program is no answer to a condition, unless the script shows that it is only trying.
command_not_found_handle() {
    builtin printf '%s: line %s: %s: command not found\n' "$0" "${BASH_LINENO[0]}" "$1" >&2
    __sluice_find_late "$__sluice_last" 2>/dev/null
    [[ /dev/stderr -ef /dev/null || $__sluice_lax == *e* ]] ||
        [[ $__sluice_where == +(o) ]] || __sluice_fail 127 "$1"
    return 127
}

# No command follows the last pipeline of `eval`, or of a loop in a pipeline, so DEBUG never has its statuses. A trap for
# CHLD has. It is set only while a pipeline runs, since it could interrupt `wait`, or bash's parsing of a substitution.
__sluice_listen() {
    local IFS=' ' __state=
    __sluice_is_piping=
    builtin read -r __state </proc/self/stat || :
    set -- ${__state##*') '}
    # This is the mask of blocked signals. Bash blocks SIGCHLD just while it starts a pipeline.
    ((${30-0} & 1 << 16)) || return 0
    __sluice_is_piping=yes
    [[ ! -o pipefail && $__sluice_lax != *e* && ($__sluice_lax != *p* || $__sluice_script != *PIPESTATUS*) ]] || return 0
    [[ $__sluice_trapper != "$BASHPID" ]] || __sluice_decline 'it has a trap for CHLD, which is needed to see a failure in this pipeline; write `set -o pipefail` first'
    trap -- "${__sluice_traps[CHLD]}" CHLD
}

# Takes PIPESTATUS and `$_`. They are those of an earlier command if the pipeline runs in the background.
__sluice_hear() {
    local IFS=' ' __sluice_judged=
    trap - CHLD
    unset __sluice_is_hearing
    [[ ${*:1:$#-1} != *[1-9]*' '* || $__sluice_newest != "${!-}" ]] || __sluice_judge_pipeline "${@:1:$#-1}"
    return 0
}

# `$(<file)` runs no command, and among arguments its status is dropped. So the file is looked at beforehand.
__sluice_demand_contents() {
    local __rest=${BASH_COMMAND%%$'\n'*} __head= __word __quotes
    [[ $__rest != @(+([[:word:]])=?(\")'$(<'+([!\)])')'?(\")|'[['*' '@('&&'|'||')' '*) ]] || return 0
    while [[ $__rest == *'$(<'*')'* ]]; do
        __head+=${__rest%%'$(<'*} __rest=${__rest#*'$(<'}
        __word=${__rest%%')'*} __quotes=${__head//[!\']/}
        __rest=${__rest:${#__word}+1} __word=${__word# }
        # It may be quoted, or be expanded only later or not at all.
        [[ $((${#__quotes} % 2)) == 0 && $__head != *\\ && $__head != *'`'* && ${__head##*[\)\}]} != *[\$\<\>][\(\{]* ]] || continue
        [[ $__word != *[\(\`\<\>\;\|\&]* && $__word != *'$'[?_]* ]] || continue
        (set +u; eval "set -- ${__sluice_arguments-}; set -- $__word" || exit 0; [[ $# != 1 || ! $1 || (-r $1 && ! -d $1) ]]) ||
            __sluice_fail 1 "\$(<$__word)"
    done
}

# Notes whether the file $1, which the script may have sourced, can start a pipeline in the background.
__sluice_enter() {
    [[ ! ${__sluice_entered[/$1]-} && -f $1 ]] || return 0
    local __text=
    __sluice_entered[/$1]=yes
    IFS= builtin read -rd '' __text <"$1" || :
    [[ $__text != *'|'* || "$__text " != *[!\&\>\|]'&'[!\&\>]* ]] || __sluice_has_jobs=yes __sluice_usual=
}

# Whether the script has turned a check off, and is about to look at a pipeline's statuses itself, perhaps in a function.
__sluice_reads_statuses() {
    [[ $__sluice_lax == *[ep]* ]] && [[ $BASH_COMMAND == *PIPESTATUS* || $(declare -f -- "${BASH_COMMAND%% *}" || :) == *PIPESTATUS* ]]
}

# What is seldom needed before a command. It takes the depth of calls, and PIPESTATUS.
__sluice_look() {
    [[ ! -v __sluice_is_over ]] || return 0
    local IFS=' ' __is_new= __is_same= __has_job=
    set -- "${*:2}" "$1"
    if [[ $__sluice_local && $2 -lt ${__sluice_local%%:*} ]]; then
        __sluice_lax=${__sluice_lax//[ep]/}${__sluice_local#*:} __sluice_local=
    fi
    if [[ $__sluice_lax == *B* ]]; then
        set +o pipefail
        # The same text may also stand in the foreground, where the option must not have changed a status.
        [[ $__sluice_pid != "$BASHPID" || $__sluice_newest != "${!-}" || $1 != *[1-9]*' 0' ]] ||
            __sluice_fail "${1% 0}" "$__sluice_last" ' or its pipeline'
        __sluice_lax=${__sluice_lax//[bB]/}b __sluice_piped[${!:-0}]=yes
    fi
    if [[ $__sluice_pid != "$BASHPID" ]]; then
        __is_new=yes __sluice_pid=$BASHPID __sluice_jobs=() __sluice_newest=${!-} __sluice_outer=$__sluice_last
        __sluice_is_wary=yes __sluice_first=$BASH_COMMAND && unset __sluice_is_ending
        trap -- "${__sluice_traps[EXIT]}; ${__sluice_traps[after EXIT]}" EXIT
    fi
    [[ ! -v __sluice_is_ending || $BASHPID == "$$" ]] || __sluice_failed=
    if [[ $__sluice_failed && $BASH_COMMAND != @("$__sluice_seen"|exit|'exit $?'|': __sluice_end') ]]; then
        __sluice_fail "$__sluice_failed" "$__sluice_culprit"
    fi
    if [[ $__sluice_newest != "${!-}" ]]; then
        __sluice_newest=$!
        local __job
        # A job that ends at once never becomes `%+`. Process substitutions are not listed.
        __job=$(builtin jobs -l || :)
        if [[ $__job == *" $! "* ]]; then
            __job=${__job#*" $! "} __job=${__job%%$'\n'*} __sluice_jobs[$!]=${__job##*'  '} __has_job=yes
            [[ ! $__sluice_is_piping || ! $__sluice_has_late_text$__sluice_trapping || ${__sluice_piped[$!]-} || -o pipefail || $__sluice_lax == *e* ]] ||
                __sluice_decline "a failure before \`| $__sluice_last &\` could not be seen in text that the script does not contain; write \`set -o pipefail\` first"
        fi
    fi
    # BASH_COMMAND stands still during a trap, so this one has been left, by `return` or `break`, or had not begun.
    [[ $__sluice_trapping != "$BASHPID" || $BASH_COMMAND == "$__sluice_interrupted" ]] || __sluice_leave_trap
    if [[ $__sluice_trapping == "$BASHPID" ]]; then
        __sluice_look_in_trap "$2" "${1##* }"
    elif [[ ${1##* } != @(0|141) ]]; then
        [[ $1 != "$__sluice_judged" ]] || __is_same=yes
        [[ $__is_same && $__is_new$__has_job ]] || __sluice_judge_command "${1##* }" "$2" "$__is_same"
    fi
    if [[ $1 == *[1-9]*' '* ]] && ! __sluice_reads_statuses; then
        __sluice_judge_pipeline $1
    fi
    __sluice_judged=$1
    [[ $__sluice_last != 'trap '* || $__sluice_trapping == "$BASHPID" ]] || __sluice_wrap_traps
    # A job keeps the option that it began with, and nothing else tells of a pipeline in the background.
    if [[ $__sluice_has_jobs && ! -o pipefail && $__sluice_lax != *e* ]]; then
        __sluice_find "| $BASH_COMMAND"
        [[ $__sluice_where != *b* || $__sluice_where == +(b) ]] || __sluice_find "$__sluice_last | $BASH_COMMAND"
        if [[ $__sluice_where == *b* ]] || __sluice_feeds_a_job "$BASH_COMMAND"; then set -o pipefail && __sluice_lax+=B; fi
    fi
    [[ $BASH_COMMAND != *'$(<'* || $__sluice_lax == *e* ]] || __sluice_demand_contents
    case "$BASH_COMMAND " in
    'eval "$__sluice_script" ') __sluice_is_wary=yes ;;
    'eval '* | '\eval '* | 'builtin eval '* | 'command eval '* | [[:word:]]*=*[![:punct:]]' eval '*)
        __sluice_is_wary=yes __sluice_has_late_text=yes __sluice_eval=$BASH_COMMAND
        __sluice_eval_file=${BASH_SOURCE[2]-} __sluice_eval_arguments=${__sluice_arguments-}
        ;;
    'local - '*) __sluice_local=${__sluice_local:-$2:${__sluice_lax//[!ep]/}} ;;
    *[\(\`]'set +o'[\)\`]*) __sluice_listed=${__sluice_lax//[!ep]/} ;;
    # This is near the end of what `set +o` prints.
    'set '[-+]'o vi ') __sluice_lax=${__sluice_lax//[ep]/}$__sluice_listed ;;
    'trap ' | 'trap -p '* | 'trap '*' DEBUG ' | 'trap '*' RETURN ')
        __sluice_decline 'it lists its traps or sets one for DEBUG or RETURN, which only a lenient shell may'
        ;;
    'trap '*CHLD' '*) __sluice_trapper=$BASHPID ;;
    'exec '[![:digit:]\<\>\&\{]*) __sluice_leave_jobs exec ;;
    'kill '*) [[ $__sluice_lax == *k* ]] || { __sluice_lax+=k && builtin echo kill >>/proc/2/fd/9; } ;;
    'set '*)
        [[ ! ${__sluice_is_dash-} || $BASH_COMMAND != *' -'@(*([a-z])x*|*([a-z])'o xtrace'*) ]] || __sluice_hide_from_trace
        [[ $BASH_COMMAND != *' +'@(*([a-z])e*|'o errexit'*) ]] || __sluice_lax+=e
        [[ $BASH_COMMAND != *' -'@(*([a-z])e*|'o errexit'*) ]] || __sluice_lax=${__sluice_lax//e/}
        [[ $BASH_COMMAND != *' +'*([a-z])'o pipefail'* ]] || __sluice_lax+=p
        [[ $BASH_COMMAND != *' -'*([a-z])'o pipefail'* ]] || __sluice_lax=${__sluice_lax//p/}
        ;;
    esac
    __sluice_usual="2 0 $BASHPID ${!-}"
    [[ $__sluice_judged == 0 && ! $__sluice_failed$__sluice_has_jobs$__sluice_local$__sluice_trapping && $BASH_COMMAND != 'trap '* ]] || __sluice_usual=
}

# Runs before each command, with PIPESTATUS and then `$_`, which is thereby restored.
__sluice_step() {
    case ${__sluice_is_hearing+/sluice/scripts/}${BASH_SOURCE[1]-} in
    /sluice/scripts/*) return 0 ;;
    /dev/* | environment) __sluice_has_late_text=yes __sluice_is_wary=yes ;;
    "$__sluice_file") ;;
    *) __sluice_enter "${BASH_SOURCE[1]-}" ;;
    esac
    [[ ! $__sluice_is_piping || $__sluice_trapper == "$BASHPID" ]] || trap - CHLD
    [[ "$# $1 $BASHPID ${!-}" == "$__sluice_usual" && $BASH_COMMAND != @(set|kill|trap|exec|local)' '* &&
        $BASH_COMMAND != *'set +o'* && $BASH_COMMAND != *'eval '* && $BASH_COMMAND != *'$(<'* ]] ||
        __sluice_look "${#FUNCNAME[@]}" "${@:1:$#-1}" || :
    case ${__sluice_is_dash-}:$BASH_COMMAND in
    # RETURN names the last command of our function for a test.
    'yes:builtin [ '* | 'yes:builtin test '* | 'yes:builtin "$@"' | yes:/sluice/dash* | 'yes:return "$__sluice_status"' | yes:__sluice_builtin*) return 0 ;;
    yes:*) __sluice_keep_to_dash "${*: -2:1}" || : ;;
    esac
    __sluice_last=$BASH_COMMAND __sluice_depth=${#FUNCNAME[@]} __sluice_file=${BASH_SOURCE[1]-} \
        __sluice_recent[++__sluice_steps % 32]=$BASH_COMMAND __sluice_at_depth[__sluice_depth]=$BASH_COMMAND
    [[ $__sluice_trapping != "$BASHPID" ]] || __sluice_last='(a trap)' __sluice_recent[__sluice_steps % 32]=
    # That takes time. A pipeline that these begin is noticed at its next command.
    [[ ! $__sluice_is_wary || (! $__sluice_has_late_text$__sluice_is_piping$__sluice_trapping && $BASH_COMMAND == @(?('IFS= ')read|echo|printf|'['|'[['|for|case)' '*) ]] ||
        __sluice_listen
}

# A subshell's status is often dropped. That of a whole script goes to its caller, which may test it, so
# there the failure counts only once the script goes on. The status is kept for the script's own trap.
__sluice_error() {
    [[ ${BASH_SOURCE[1]-} == /sluice/scripts/* ]] && return "$1"
    [[ ($1 == 141 || $__sluice_lax == *e*) && $__sluice_lax != *t* ]] && return "$1"
    if [[ $__sluice_trapping == "$BASHPID" ]]; then
        [[ $__sluice_has_returned ]] || __sluice_judge_trap "$1"
        return "$1"
    fi
    # A subshell may end with a search that finds nothing, or with a count of 0.
    [[ $BASHPID == "$$" || "$1 $__sluice_last" == @('1 '@(?([efz])grep|expr|diff|which)|@(1|127)' command -v')' '* ]] ||
        __sluice_fail "$1" "$__sluice_last"
    __sluice_failed=$1 __sluice_culprit=$__sluice_last __sluice_seen=$BASH_COMMAND __sluice_usual=
    return "$1"
}

__sluice_exit() {
    if [[ $__sluice_failed ]]; then
        # Nothing tells whether a caller in another language looks at a script's status.
        [[ $1 != 0 && $__sluice_lax != *[tx]* ]] &&
            { [[ ! $__sluice_is_file || /proc/$PPID/exe -ef /sluice/bash ]] || __sluice_is_answer "$1" "$__sluice_culprit"; } ||
            __sluice_fail "$__sluice_failed" "$__sluice_culprit"
    elif [[ $1 != @(0|141) && $__sluice_lax != *e* && $__sluice_outer != +([[:word:]])=* &&
        $__sluice_outer == *@([\$\<\>]'('|'`')@(*"${__sluice_recent[(__sluice_steps - 1) & 31]-}"|"$__sluice_first")* ]]; then
        # Not even a condition sees the status of a substitution among its arguments.
        local __command=${__sluice_recent[(__sluice_steps - 1) & 31]-}
        __sluice_is_answer "$1" "$__command" || __sluice_fail "$1" "$__command"
    fi
    __sluice_reap ended
    # BASH_COMMAND does not name the commands of the script's own trap, which may also not return.
    __sluice_has_late_text= __sluice_is_wary=yes
    [[ $__sluice_lax != *x* ]] || __sluice_leave_jobs
    return "$1"
}

# `lax` has e after `set +e`, p after `set +o pipefail`, k once the script has sent a signal, and t or x with
# its trap for ERR or EXIT. It has B while we have turned pipefail on for a background job, and b after that.
__sluice_lax= __sluice_failed= __sluice_last= __sluice_depth= __sluice_file= __sluice_usual=
__sluice_pid=$$ __sluice_newest= __sluice_jobs=() __sluice_script=${BASH_EXECUTION_STRING-}
__sluice_judged= __sluice_steps=0 __sluice_recent=()
__sluice_piped=() __sluice_at_depth=() __sluice_is_file= __sluice_outer= __sluice_first= __sluice_has_jobs=
# `local` and `listed` have the e and p that a function's end or a saved listing restores.
__sluice_local= __sluice_listed= __sluice_has_late_text= __sluice_eval= __sluice_eval_file= __sluice_eval_arguments=
# A shell `is_wary` if a pipeline may have no command after it. The `trapper` is the process whose script has a trap for CHLD.
__sluice_is_wary= __sluice_is_piping= __sluice_trapper=
declare -A __sluice_places=() __sluice_texts=() __sluice_entered=([/$0]=yes)
if [[ -v __sluice_command ]]; then
    __sluice_script=$__sluice_command
    unset __sluice_command
elif [[ -v BASH_EXECUTION_STRING ]]; then
    # Without traps, bash gives its process to a single program.
    [[ $__sluice_script == @(*[$'\n;&|(`>']*|*( )@(.|source|eval)' '*) || -v __sluice_startup ]] ||
        declare -F -- "${__sluice_script%% *}" >/dev/null || return 0
    # With -c, bash soon forgets a background job that has ended. Other text that it takes in may start one too.
    case " $__sluice_script $(declare -fx) " in
    *[!\&\>\<\|]'&'[!\&\>]* | *'eval '* | *'source '* | *[[:space:]\;\(]'. '*)
        __sluice_command=$__sluice_script BASH_ENV=${BASH_SOURCE[-1]} exec /sluice/bash +B \
            -o ${SHELLOPTS//:/ -o } -O ${BASHOPTS//:/ -O } /sluice/command "$0" "$@"
        ;;
    esac
elif [[ -f $0 && ! $0 -ef /sluice/bash ]]; then
    __sluice_is_file=yes
    IFS= read -rd '' __sluice_script <"$0" || :
else
    __sluice_has_late_text=yes __sluice_is_wary=yes
fi
[[ $__sluice_script != *'|'* || "$__sluice_script " != *[!\&\>\|]'&'[!\&\>]* ]] || __sluice_has_jobs=yes
# DEBUG runs before the first command of the EXIT trap too, but after its redirection.
declare -A __sluice_traps=(
    [EXIT]='{ __sluice_exit "$?" && :; } 2>/dev/null${__sluice_is_ending=}'
    [after EXIT]='{ __sluice_leave_jobs exit || :; } 2>/dev/null${__sluice_is_over=}'
    [CHLD]='{ __sluice_hear "${PIPESTATUS[@]}" "$_" || :; } 2>/dev/null${__sluice_is_hearing=}'
    [ERR]='{ __sluice_error "$?" "$_" && : "$_"; } 2>/dev/null'
)
set -o errtrace -o functrace
trap -- "${__sluice_traps[EXIT]}; ${__sluice_traps[after EXIT]}" EXIT
trap -- "${__sluice_traps[ERR]}" ERR
# A function's last pipeline leaves one status to its caller. This makes DEBUG look before that.
trap '{ : "$_"; } 2>/dev/null' RETURN
[[ $__sluice_script != *eval* && $__sluice_script != *'$(<'* ]] || __sluice_traps[DEBUG]='__sluice_arguments=${@@Q} '
trap "{ ${__sluice_traps[DEBUG]-}"'__sluice_step "${PIPESTATUS[@]}" "$_"; } 2>/dev/null' DEBUG
# At the end of `bash -c`, BASH_COMMAND is this once more.
: __sluice_end
