# Process 1 of a sandbox. It runs the command, and proves that the sandbox's limit on processes has
# refused it none. It does that from within, where it is not paused with its executor, where the
# command cannot signal it, and where the kernel tells the last process id that the sandbox was given.
#
# Each new process or thread takes the next id. So there have never been more than were counted once,
# plus the ids that were taken since. Only builtins are used, so that looking takes no id.
command=$1 share=$2 sure=$3 ceiling=$4 rest=$5
exec {verdict}>&"$6"- {input}<&0 {output}>&1
# The command's shells report a failure through /proc/1/fd/8.
exec 8>&"$verdict"
[[ $ceiling ]] && ulimit -u "$ceiling" 2>/dev/null
read -r ids </proc/sys/kernel/pid_max || exit

# The worker takes this list of shared memory, which can only be opened here, and then answers.
test -e /proc/sysvipc/shm && exec 9</proc/sysvipc/shm
echo
read -r || exit
exec 9<&-

# When this script ends, the kernel kills everything in the sandbox, so the reaper stays until every process
# has closed the output. It must be the first that is started. The remaining arguments are variables for the command.
exec {running}< <(
    exec /sluice/reaper "${@:7}" /bin/bash -c "$command" \
        7>&1 <&"$input" >&"$output" {input}<&- {output}>&- {verdict}>&- 8>&-
)

fail() { echo "$1" >&"$verdict"; exit 1; }
count() { set -- /proc/[0-9]*/task/*; counted=$#; }
look() {
    read -r _ _ _ _ last </proc/loadavg || fail doubt
    # After the highest id, the kernel goes on with 300.
    ((at_most = known + last - since + (last < since ? ids - 300 : 0)))
}

known=1 since=1 last=1 pause=0.001 ended=0
until ((ended)); do
    before=$last began=$SECONDS
    read -r -t "$pause" -u "$running"
    ((ended = $? == 1))
    look
    # In so long a time, the ids may have gone all the way round.
    ((last != before && (SECONDS - began - 1) * 100000 > ids && sure < ids)) && fail doubt
    if ((at_most > share)); then
        first=$last
        count
        ((counted > share)) && count
        ((counted > share)) && fail excess
        look
        ((at_most > sure)) && fail doubt
        known=$counted since=$first
    fi
    (((last - before) * 16 > sure - share)) && pause=0.001 || pause=$rest
done
# Without the quotes, this would succeed if the command could not even be started.
wait "$!"
