"""An alliance deployed as independent organizations would: each node has its own directory and key.

The directories have only alliance.toml and authority.crt in common.
"""

import copy
import os
import shutil
import sys

from typer.testing import CliRunner

from dejima.cli.main import app
from dejima.config.alliance import DEFAULT_WITNESSES
from dejima.config.peer import SQLITE_PREFIX
from dejima.tools.manifest import (
    Manifest,
    NodeEntry,
    PeerEntry,
    RunDirectory,
    StandbyEntry,
    write_generated_file,
)
from dejima.tools.plan import LOCAL_HOST, MIRROR_SUFFIX
from dejima.tools.ports import LOOPBACK, allocate_ports
from dejima.tools.processes import start_process
from dejima.tools.readiness import wait_until_ready
from tests.support.clusters import RunningCluster, run_command

MIRROR_PROCESS = "process"
"""A peer with this `mirror` value gets the node PEER.mirror, which `dejima mirror run` serves."""


def invoke_command(*arguments):
    """Run `dejima ARGUMENTS` in this process, which is faster than `run_command`, and return its output."""
    previous_mask = os.umask(0o022)  # A command's own mask must not outlast it.
    try:
        result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    finally:
        os.umask(previous_mask)
    assert result.exit_code == 0, result.output
    return result.output.strip()


def allocate_address():
    return f"{LOOPBACK}:{allocate_ports(1)[0]}"


def _build_http_url(peer):
    return f"{'https' if 'client_certificate_file' in peer else 'http'}://{peer['http_address']}"


class DeployedAlliance(RunningCluster):
    """Node NAME lives in `directory / NAME`. Only the test reads the pids and logs in `directory / ".run"`.

    To add a node later, change `alliance`, then call `provision_node`, `write_configuration` for the others
    and `start_node`.
    """

    def __init__(self, alliance, directory):
        self.alliance = alliance = copy.deepcopy(alliance)
        self.node_options = {}
        """Further command-line options of each node, from its next start."""
        self.authority_directory = directory / "alliance-authority"
        self.authority_key_file = self.authority_directory / "authority.key"
        witnesses = alliance.document.setdefault("witnesses", {name: {} for name in DEFAULT_WITNESSES})
        for node in (*witnesses.values(), *alliance.document["peers"].values()):
            node["address"] = allocate_address()
        alliance.write_directory(self.authority_directory, peers=[])
        invoke_command(
            "certificate", "authority", self.authority_directory, "--key-file", self.authority_key_file
        )
        run_directory = RunDirectory(directory)
        write_generated_file(run_directory.manifest_file, Manifest())
        run_directory.authority_file.parent.mkdir()
        shutil.copy(self.authority_directory / "authority.crt", run_directory.authority_file)
        super().__init__(directory)
        for name in (*witnesses, *alliance.peers):
            self.provision_node(name)

    def get_private_directory(self, name):
        return self.directory / name / ("peers" if name in self.alliance.peers else "witnesses") / name

    def provision_node(self, name):
        """Write the directory of a node that `alliance` declares, and have its certificate signed."""
        peer = self.alliance.peers.get(name)
        self.alliance.document["peers" if peer else "witnesses"][name].setdefault(
            "address", allocate_address()
        )
        if peer:
            peer.update(http_address=allocate_address(), sql_address=allocate_address())
            has_mirror_process = peer.setdefault("mirror", "mirror") == MIRROR_PROCESS
            if has_mirror_process:
                peer["mirror"] = allocate_address()
        self.write_configuration(name)
        shutil.copy(self.authority_directory / "authority.crt", self.directory / name)
        self.issue_certificate(name)
        if not peer:
            self.manifest.witnesses[name] = NodeEntry(**self._describe_node(name, f"witnesses/{name}/data"))
            return
        if has_mirror_process:
            mirror = name + MIRROR_SUFFIX
            shutil.copytree(self.directory / name, self.directory / mirror)
            self.manifest.mirrors[mirror] = NodeEntry(**self._describe_node(mirror, f"peers/{name}/mirror"))
        self.manifest.peers[name] = self._create_peer_entry(name, peer)

    def add_standbys(self, peer, count):
        """Restart all nodes with `count` standbys in place of the mirror of `peer`."""
        self.stop_all_nodes()
        keys, run_directory = self.alliance.peers[peer], RunDirectory(self.directory)
        self.alliance.document["peers"][peer]["standby_addresses"] = [
            allocate_address() for _ in range(count)
        ]
        del keys["mirror"]
        for name in self.manifest.nodes:
            self.write_configuration(name)
        for index in range(1, count + 1):
            directory = self.directory / (name := f"{peer}.standby{index}")
            shutil.copytree(self.directory / peer, directory, ignore=shutil.ignore_patterns("data", "mirror"))
            keys.update(http_address=allocate_address(), sql_address=allocate_address())
            self.alliance.write_directory(directory, peers=[peer])
            command = [
                sys.executable,
                "-m",
                "dejima",
                "peer",
                "run",
                str(directory),
                peer,
                f"--standby={index}",
            ]
            pid = start_process(command, run_directory.get_pid_file(name), run_directory.get_log_file(name))
            entry = StandbyEntry(name=name, host="", pid=pid, http_url=_build_http_url(keys), sql_url="")
            self.manifest.peers[peer].standbys.append(entry)
        self.start_all_nodes()

    def write_configuration(self, name):
        """Write the current alliance.toml, and the private files of node `name`, to its directory."""
        self.alliance.write_directory(self.authority_directory, peers=[])
        self.alliance.write_directory(self.directory / name, peers=self.alliance.peers.keys() & {name})
        if name in self.alliance.peers:
            (self.get_private_directory(name) / "peer.toml").chmod(0o600)

    def issue_certificate(self, name, host=LOOPBACK):
        """Give node `name` a new key and certificate."""
        directory, certificate_file = self.directory / name, self.authority_directory / f"{name}.crt"
        invoke_command("certificate", "request", directory, name)
        request_file = shutil.copy(self.get_private_directory(name) / "request.csr", self.authority_directory)
        options = ["--key-file", self.authority_key_file, "--output", certificate_file, "--host", host]
        invoke_command("certificate", "sign", self.authority_directory, name, request_file, *options)
        invoke_command("certificate", "install", directory, name, certificate_file)

    def publish_alliance(self):
        """Publish the alliance.toml that `write_configuration` has last written, and return the output."""
        return invoke_command(
            "alliance", "publish", self.authority_directory, "--key-file", self.authority_key_file
        )

    def run_peer_command(self, command, name, *arguments):
        """Run `dejima peer COMMAND` in the directory of peer `name`, and return the completed process."""
        return run_command("peer", command, self.directory / name, name, *arguments)

    def start_node(self, name, *, wait=True):
        manifest, run_directory = self.manifest, RunDirectory(self.directory)
        role = "peer" if name in manifest.peers else "mirror" if name in manifest.mirrors else "witness"
        arguments = [role, "run", str(self.directory / name), name.removesuffix(MIRROR_SUFFIX)]
        manifest.nodes[name].pid = self.start_command(
            self.directory, name, [*arguments, *self.node_options.get(name, ())]
        )
        write_generated_file(run_directory.manifest_file, manifest, durable=False)
        if wait:
            wait_until_ready(self.directory, [name])

    @staticmethod
    def start_command(directory, name, arguments):
        """Run `dejima ARGUMENTS` as the node `name`, and return its pid."""
        run_directory = RunDirectory(directory)
        command = [sys.executable, "-m", "dejima", *arguments]
        return start_process(command, run_directory.get_pid_file(name), run_directory.get_log_file(name))

    def start_all_nodes(self):
        for name in self.manifest.nodes:
            if not self.is_running(name):
                self.start_node(name, wait=False)
        wait_until_ready(self.directory)

    def assert_copies_equal(self):
        for name in self.manifest.peers:
            invoke_command("verify", self.directory / name)

    def _describe_node(self, name, data_path):
        return {
            "host": LOCAL_HOST,
            "data_directory": str(self.directory / name / data_path),
            "log_file": str(RunDirectory(self.directory).get_log_file(name)),
        }

    def _create_peer_entry(self, name, peer):
        fields = self._describe_node(name, f"peers/{name}/data")
        token = invoke_command("token", "create", self.directory / name, name)
        return PeerEntry(
            http_url=_build_http_url(peer),
            token=token,
            sql_url=f"postgresql://dejima:{token}@{peer['sql_address']}/{name}",
            database_url=peer.get("database", f"{SQLITE_PREFIX}{fields['data_directory']}/database.db"),
            mirror=str(self.get_private_directory(name) / "mirror"),
            **fields,
        )
