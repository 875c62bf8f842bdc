# scripts/release sets the variables, and runs nfpm in the directory of a release archive.
name: quoreg
version: ${VERSION}
arch: ${ARCHITECTURE}
section: database
maintainer: quoreg maintainers <quoreg@korimo.example>
description: Leaderless store of linearizable, durable registers
license: Apache-2.0
depends: [passwd]
umask: 0o022
contents:
  - {src: quoreg, dst: /usr/bin/quoreg}
  - {src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: deploy/systemd/*.env, dst: /usr/share/quoreg/}
  - {src: LICENSE, dst: /usr/share/doc/quoreg/copyright}
  - {src: ./*.md, dst: /usr/share/doc/quoreg/}
  - {src: docs, dst: /usr/share/doc/quoreg/docs, type: tree}
  - {src: deploy, dst: /usr/share/doc/quoreg/deploy, type: tree}
  - {dst: /etc/quoreg, type: dir}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
