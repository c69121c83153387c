from msgspec import msgpack

from dejima import certificates
from dejima.config.launch import WitnessLaunch
from dejima.config.model import Alliance
from dejima.config.publication import Publication
from dejima.server.publications import PublicationStore
from dejima.server.reloads import Reloader


def test_reload_that_a_publication_overtakes_reports_its_real_result(tmp_path):
    authority = certificates.create_authority("test")
    (tmp_path / "authority").write_bytes(authority.certificate)
    names = ("name", "listen_address", "data_directory", "certificate_file", "private_key_file")
    fields = dict.fromkeys(names, "") | {"authority_file": str(tmp_path / "authority")}
    launch = WitnessLaunch(alliance=Alliance("test", {}, {}, {}), **fields)
    reloader, requests, reports = Reloader(launch, PublicationStore(tmp_path)), [], []

    def replace_request(_, activate, on_finished):
        if requests:
            requests.pop()[1]("newer files replaced these")
        requests.append((activate, on_finished))

    reloader.install_launch = replace_request
    reloader.reload_files(launch, reports.append)
    content = msgpack.encode(Publication("test", 1, {}, ""))
    reloader.adopt_publication(certificates.sign_document(authority, content))
    [(activate, on_finished)] = requests
    activate()
    on_finished("")

    assert reports == [""]
