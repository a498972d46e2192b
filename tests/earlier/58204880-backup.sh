# The commands with which operators backed up a node until release 58204880, as its runbook had them.
# Tests run them to show that such backups still restore.
(
set -e; umask 077
DIR=/var/lib/tamsin/$NODE NAME=$NODE-$(date -u +%Y%m%dT%H%M%S)
pack() {
    tar -cf $NAME.part "${@:2}"; sync $NAME.part; mv $NAME.part $NAME-$1.tar
    sha256sum $NAME-$1.tar > $NAME-$1.tar.sha256
}
if find $DIR/data/ -maxdepth 2 -type l -xtype d | grep .; then echo "a backup would lack this linked folder" >&2; exit 1; fi
if STATE=$(systemctl is-active tamsin@$NODE) || [ "$STATE" = activating ]; then trap 'systemctl start tamsin@$NODE' EXIT
else echo "$NODE was not running, and stays stopped" >&2; fi
systemctl stop tamsin@$NODE
if [ -d $DIR/data/office ]; then pack trail -C $DIR data/office; fi
pack data -C $DIR/data --exclude='./reading-*' --transform "s/^[.]/data/S" .
pack keys -C /var/lib/tamsin --dereference --no-recursion -T <(cd /var/lib/tamsin; echo $NODE; find $NODE/ -maxdepth 1 ! -xtype d
    [ ! -d $NODE/former-secrets ] || find $NODE/former-secrets/)
)
