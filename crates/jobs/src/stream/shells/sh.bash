#!/sluice/bash -p
# Stands in for `sh`. The user's scripts go to bash, where their failures can be seen. Installed scripts,
# and calls of the same program by another name, go to the real one.
[[ ${0##*/} != bash ]] || . /sluice/scripts/bash.bash
[[ ${0##*/} == @(sh|dash) ]] || exec -a "$0" /sluice/sh "$@"
__sluice_arguments=("$@") __sluice_options= __sluice_text=
while [[ $1 == [-+]* ]]; do
    __sluice_options+=$1
    [[ $1 == *o ]] && shift
    shift
done
if [[ $__sluice_options == *c* ]]; then
    __sluice_text=$1 __sluice_name='sh -c'
    (($# == 1)) && __sluice_arguments+=("${0##*/}")
elif [[ $__sluice_options != *s* && $# != 0 ]]; then
    [[ $1 == /@(usr|bin|sbin|lib|lib64|opt)/* ]] && exec -a "$0" /sluice/sh "${__sluice_arguments[@]}"
    __sluice_name=$1
    [[ -f $1 ]] && IFS= read -rd '' __sluice_text <"$1"
fi

refuse() {
    echo "failed since ${__sluice_name//$'\n'/ } has $1, which sh and bash read differently; do without that, or name bash" >/proc/1/fd/8
    kill -KILL 0
}

# Both shells accept these, with different meanings. To tell whether one stands outside all quotations and
# comments, dash is asked to parse the script with a syntax error in that place.
if [[ -e /sluice/dash ]]; then
    for __sluice_form in "\$'" '$"' '$[' '&>' '[^'; do
        [[ $__sluice_text == *"$__sluice_form"* ]] && /sluice/dash -n <<<"$__sluice_text" || continue
        /sluice/dash -n <<<"${__sluice_text//"$__sluice_form"/_ ( ( ; ) ) "$__sluice_form"}" && [[ $__sluice_text != *'${'+([[:word:]])[#%]*([!\}])'[^'* ]] && continue
        refuse "$__sluice_form"
    done 2>/dev/null
    for __sluice_form in LINENO BASHPID FUNCNAME PIPESTATUS; do
        [[ $__sluice_text == *"$__sluice_form"* ]] || continue
        [[ $__sluice_text =~ (^|[^[:alnum:]_])($__sluice_form=|(read|for)\ ([^\;$'\n']*\ )?$__sluice_form[^[:alnum:]_]) &&
            $__sluice_text =~ \$\{?$__sluice_form ]] && refuse "a variable $__sluice_form"
    done
    # A script may end before text that neither shell can parse.
    if ! __sluice_form=$(/sluice/dash -n 2>&1 <<<"$__sluice_text"); then
        BASH_ENV= /sluice/bash -O extglob -n <<<"$__sluice_text" && refuse "syntax (${__sluice_form#*: })"
    elif [[ $__sluice_text == *' '[0-9][0-9]*([0-9])[\<\>]* ]]; then
        /sluice/dash -n <<<"${__sluice_text//[0-9][0-9][<>]/ ( ( ; ) ) }" || refuse 'a file descriptor above 9'
    fi 2>/dev/null
fi
# Bash makes UID and EUID readonly, unless it inherits them.
__sluice_names=
[[ ${UID@a} == *x* ]] || __sluice_names+=' UID='
[[ ${EUID@a} == *x* ]] || __sluice_names+=' EUID='
# With either of these variables, bash might read no BASH_ENV.
exec /usr/bin/env -u SHELLOPTS -u POSIXLY_CORRECT ${POSIXLY_CORRECT+"__sluice_posixly=$POSIXLY_CORRECT"} \
    BASH_ENV=/sluice/scripts/as-sh.bash $__sluice_names /sluice/bash "${__sluice_arguments[@]}"
