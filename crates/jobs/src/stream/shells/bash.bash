#!/sluice/bash -p
# Stands in for `bash`, so that no way of starting it leaves the traps out. They come from BASH_ENV, which a caller may
# have dropped or changed, and which bash does not read in POSIX mode. as-asked.bash then makes up for what is changed here.
__sluice_name=${0##*/} __sluice_options=() __sluice_letters=
while [[ $1 == [-+]?* && $1 != -- ]]; do
    [[ $1 != --posix && "$1 $2" != -*'o posix' ]] || __sluice_letters+=:
    [[ "$1 $2" != -*'o privileged' ]] || __sluice_letters+=p
    [[ $1 != -[!-]* ]] || __sluice_letters+=$1
    if [[ $# != 1 && $1 == @([-+]*([!-])[oO]*|--rcfile|--init-file) ]]; then __sluice_options+=("$1") && shift; fi
    __sluice_options+=("$1") && shift
done

# The system's own scripts are judged by their status.
if [[ $__sluice_letters == *n* || ($__sluice_letters != *[cs]* && $1 == /@(usr|bin|sbin|lib|lib64|opt)/* && $__sluice_letters == *[ip]*) ]]; then
    exec -a "$__sluice_name" /sluice/bash "${__sluice_options[@]}" "$@"
elif [[ $__sluice_letters == *[ip]* ]]; then
    echo 'failed since it starts bash with -i or -p, in which failures cannot be seen; do without that' >/proc/1/fd/8
    kill -KILL 0
elif [[ $__sluice_letters != *:* && $BASH_ENV == /sluice/scripts/failures.bash && ! -v POSIXLY_CORRECT &&
    ${SHELLOPTS@a}${BASHOPTS@a} != *x* ]]; then
    exec -a "$__sluice_name" /sluice/bash "${__sluice_options[@]}" "$@"
fi

# This shell has put its own options in those two variables, so the environment is taken as it came.
__sluice_variables=()
while IFS= read -rd '' __sluice_variable; do
    case $__sluice_variable in
    POSIXLY_CORRECT=*) __sluice_variable=__sluice_posixly=${__sluice_variable#*=} __sluice_letters+=: ;;
    SHELLOPTS=*posix*) __sluice_variable=${__sluice_variable/posix/hashall} __sluice_letters+=: ;;
    BASH_ENV=/sluice/scripts/*) continue ;;
    BASH_ENV=*) __sluice_variable=__sluice_startup=${__sluice_variable#*=} ;;
    esac
    __sluice_variables+=("$__sluice_variable")
done </proc/self/environ
[[ $__sluice_letters != *:* ]] || __sluice_variables+=(__sluice_is_posix=yes)
exec /usr/bin/env -i -- "${__sluice_variables[@]}" BASH_ENV=/sluice/scripts/as-asked.bash \
    /sluice/bash "${__sluice_options[@]}" +o posix "$@"
