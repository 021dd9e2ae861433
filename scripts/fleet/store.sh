# shellcheck shell=bash disable=SC2154
# The store of a fleet run, for machine.sh and prepare.sh. It is Garage if the kit has that program, and else MinIO.
store_key_id=GK00000000000000000000beef
store_secret_key=$(printf 'beef%.0s' {1..16})
mapfile -t store_addresses < <(awk '$1 == "store" { print $2 }' "$kit/machines")

# Usage: write_garage_key ADDRESS. The key is a function of the address, so that every node knows the others' ids.
write_garage_key() {
  local seed
  seed=$(sha256sum <<<"$1" | cut -c 1-64 | tr a-f A-F)
  basenc --base16 --decode <<<"$seed"
  # The prefix makes the seed a private key of Ed25519 in PKCS #8.
  basenc --base16 --decode <<<"302E020100300506032B657004220420$seed" |
    openssl pkey -inform DER -pubout -outform DER | tail -c 32
}

get_garage_id() { write_garage_key "$1" | tail -c 32 | basenc --base16 --wrap 0 | tr A-F a-f; }

call_garage() { "$kit/garage" --config "$cluster/garage.toml" "$@"; }

start_garage() {
  mkdir -p "$cluster/store/meta"
  (umask 077 && write_garage_key "$address" >"$cluster/store/meta/node_key")
  write_garage_key "$address" | tail -c 32 >"$cluster/store/meta/node_key.pub"
  cat >"$cluster/garage.toml" <<TOML
metadata_dir = "$cluster/store/meta"
data_dir = "$cluster/store/data"
db_engine = "lmdb"
metadata_fsync = true
data_fsync = true
replication_factor = 3
compression_level = "none"
rpc_timeout_msec = 2000
rpc_bind_addr = "0.0.0.0:3901"
rpc_public_addr = "$address:3901"
rpc_secret = "$store_secret_key"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "0.0.0.0:9000"
TOML
  RUST_LOG=warn start_process "$cluster/0" "$kit/garage" --config "$cluster/garage.toml" server
}

start_store() {
  local index volumes=()
  [[ ! -e $kit/garage ]] || { start_garage && return; }
  for index in "${!store_addresses[@]}"; do volumes+=("http://${store_addresses[index]}:9000$cluster/store$index"); done
  MINIO_ROOT_USER=$store_key_id MINIO_ROOT_PASSWORD=$store_secret_key MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CI_CD=1 \
    start_process "$cluster/0" "$kit/minio" server --quiet "${volumes[@]}"
}

# The first store node calls create_bucket, once.
create_bucket() {
  local peer
  if [[ ! -e $kit/garage ]]; then
    wait_until 90 curl --fail --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user "$store_key_id:$store_secret_key" \
      --header x-amz-content-sha256:UNSIGNED-PAYLOAD "http://$address:9000/tine"
    return
  fi
  for peer in "${store_addresses[@]}"; do
    [[ $peer == "$address" ]] || wait_until 90 call_garage node connect "$(get_garage_id "$peer")@$peer:3901"
    wait_until 30 call_garage layout assign --zone "$peer" --capacity 1T "$(get_garage_id "$peer")"
  done
  call_garage layout apply --version 1 >/dev/null
  wait_until 30 call_garage bucket create tine
  call_garage key import --yes "$store_key_id" "$store_secret_key" >/dev/null
  call_garage bucket allow --read --write --owner --key "$store_key_id" tine >/dev/null
}
