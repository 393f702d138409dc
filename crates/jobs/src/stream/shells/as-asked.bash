# Bash reads this if bash.bash has changed how it was started. It sets the traps, and then does what the caller asked for.
BASH_ENV=/sluice/scripts/failures.bash
. "$BASH_ENV"
[[ ! -v __sluice_posixly ]] || export POSIXLY_CORRECT=$__sluice_posixly
[[ ! -v __sluice_startup ]] || BASH_ENV=$__sluice_startup
if [[ -v __sluice_is_posix ]]; then
    unset __sluice_posixly __sluice_startup __sluice_is_posix
    set -o posix
elif [[ -v __sluice_startup ]]; then
    unset __sluice_startup
    eval "__sluice_startup=\"$BASH_ENV\""
    [[ $__sluice_startup == /* ]] || __sluice_startup=./$__sluice_startup
    [[ ! -f $__sluice_startup ]] || . "$__sluice_startup" || :
    unset __sluice_startup
fi
: __sluice_end
