# The part of `failures.bash` that watches the script's own traps, and the signals that it sends.
#
# BASH_COMMAND does not name the commands of a trap, nor those of the functions that it calls. So a status there is
# harmless only if every command of that text which could have given it is.

# Puts our commands around the traps that the script has just set.
__sluice_wrap_traps() {
    local __set= __name __listed __before __after
    eval "__listed=($(trap -p))"
    set -- "${__listed[@]}"
    while (($# >= 4)); do
        __name=$4 __before=${__sluice_traps[$4]-} __after=${__sluice_traps[after $4]-}
        # In POSIX mode, the traps that are not set are listed too.
        [[ $3 == - ]] || __set+=" $__name "
        if [[ $3 != @(|-|*__sluice_*) && $__name != @(ERR|SIGCHLD|CHLD) ]]; then
            __sluice_trap_texts+=$3$'\n'
            [[ $__name != EXIT ]] || __sluice_lax+=x
            [[ $__sluice_script != *kill* ]] || builtin echo kill >>/proc/2/fd/9
            __before+=$'\n''{ __sluice_enter_trap "$?" "$_" && : "$_"; } 2>/dev/null'
            trap -- "$__before"$'\n'"$3"$'\n''{ __sluice_leave_trap; } 2>/dev/null'$'\n'"$__after" "$__name"
        elif [[ $3 != @(-|*__sluice_*) && $__name == @(ERR|EXIT) ]]; then
            [[ $__name != ERR ]] || __sluice_lax+=t
            trap -- "$__before"$'\n'"$3"$'\n'"$__after" "$__name"
        fi
        shift 4
    done
    # If the script has ended with that command, its trap has begun as it was written, and nothing looks after its end.
    if [[ $__sluice_lax == *x* && ${FUNCNAME[3]-main} == main && $BASH_COMMAND == @("$__sluice_last"|': __sluice_end'|'eval "$__sluice_script"') ]]; then
        __sluice_enter_trap 0
        [[ $__sluice_last != *'&&'* ]] || __sluice_decline 'its last command sets a trap with `&&`, where a failure could not be seen; set that trap earlier'
    fi
    [[ $__set == *' ERR '* ]] || trap -- "${__sluice_traps[ERR]}" ERR
    [[ $__set == *' EXIT '* ]] || trap -- "${__sluice_traps[EXIT]}; ${__sluice_traps[after EXIT]}" EXIT
}

# Takes the status that the trap is to see. The next look is at that status, and not at one of the trap's.
__sluice_enter_trap() {
    __sluice_trapping=$BASHPID __sluice_is_wary=yes __sluice_usual= __sluice_trap_began=$__sluice_steps __sluice_interrupted=$BASH_COMMAND
    declare -F kill >/dev/null || kill() { __sluice_kill "$@"; }
    return "$1"
}

__sluice_leave_trap() {
    __sluice_trapping= __sluice_is_wary=yes
    [[ $(declare -f kill) != *__sluice_kill* ]] || unset -f kill
}

# Takes the depth of calls and the last status, before each command of a trap.
__sluice_look_in_trap() {
    # `pkill` and `xargs kill` name no job to us.
    [[ $__sluice_lax == *k* || $__sluice_script != *@(pkill|killall|/kill|xargs*kill)* ]] || __sluice_lax+=k
    __sluice_has_returned=
    (($1 >= __sluice_depth)) || __sluice_has_returned=yes
    # The trap may not return.
    __sluice_reap ended
    [[ $2 == 0 || $__sluice_has_returned ]] || ((__sluice_steps <= __sluice_trap_began + 1)) || __sluice_judge_trap "$2" silent
}

# Judges the status $1 of a command in a trap. With $2, ERR was silent, so the command was tested or stood before `&&`.
__sluice_judge_trap() {
    [[ $__sluice_lax != *e* && $1 != 141 && ($1 -le 128 || $__sluice_lax != *k*) ]] || return 0
    local IFS=$' \t\n' __text __name __called=' ' __is_growing=yes __list __command
    __text=$(BASH_ENV= /sluice/bash --pretty-print -O extglob /dev/stdin <<<"$__sluice_trap_texts") || __text=$__sluice_trap_texts
    while [[ $__is_growing ]]; do
        __is_growing=
        for __name in $(compgen -A function -X '__sluice_*'); do
            [[ $__name != @(wait|kill|echo|printf|test|\[) ]] || continue
            [[ $__called != *" $__name "* && " $__text " == *[![:word:]]"$__name"[![:word:]]* ]] || continue
            __called+="$__name " __is_growing=yes __text+=$'\n'$(declare -f -- "$__name")
        done
    done
    __sluice_drop_quotations __text
    [[ $__text != *'set +'@(*([a-z])e|'o errexit')* ]] || return 0
    __text=${__text//; /$'\n'}
    while read -r __list; do
        [[ $__list != @(if|elif|while|until|!)' '* ]] || continue
        while [[ $__list == *'[[ '*' ]]'* ]]; do __command=${__list#*'[[ '} __list=${__list%%'[[ '*}test${__command#*' ]]'}; done
        __list="${__list##*' || '} && "
        while [[ $__list ]]; do
            __command=${__list%%' && '*} __list=${__list#*' && '}
            [[ ${2:+before} == "${__list:+before}" ]] || continue
            __command=${__command##*' | '} __command=${__command#[\{\(]' '} __command=${__command%;}
            [[ $__command != 'cd '* || $__list != 'rm '* ]] || continue
            # Whatever only tidies up or speaks cannot cut the output short.
            [[ "$__command " != @(|?(*/)@(rm|rmdir|kill|pkill|sleep|date|sync|mountpoint)|unset|exec' '*([0-9])[\<\>]'&-'|wait|exit|return|trap|echo|printf|:|true|*'()')' '* &&
                "$__command " != @(local|set|break|continue|for|case|then|else|fi|do|done|esac|[\{\}\;])' '* &&
                $__command != @(+([[:word:]])=*([![:space:]\(])|*([!\(])')') && $__called != *" ${__command%% *} "* ]] || continue
            __sluice_is_answer "$1" "$__command" ||
                __sluice_fail "$1" "$__command${2:+ && ...}" ' or another command of a trap, where they cannot be told apart'
        done
    done <<<"$__text"
}

# Stands in for `kill` during a trap. A job that is thus dismissed may answer with any status.
__sluice_kill() {
    local __sluice_target
    [[ " $* " == *' '@(-0|-l|-L|-[sn]' 0')' '* ]] || for __sluice_target; do
        [[ $__sluice_target != %* ]] || __sluice_target=$(builtin jobs -p "$__sluice_target") || continue
        [[ $__sluice_target == +([0-9]) && -e /proc/$__sluice_target/exe ]] || continue
        unset '__sluice_jobs[__sluice_target]'
        __sluice_dismissed[__sluice_target]=yes __sluice_lax+=k
        builtin echo "-$__sluice_target" >>/proc/2/fd/9
    done 2>/dev/null
    builtin kill "$@"
}

# `trapping` is the process that is in a trap, since the step `trap_began`.
__sluice_trap_texts= __sluice_trapping= __sluice_trap_began= __sluice_interrupted= __sluice_has_returned= __sluice_dismissed=()
