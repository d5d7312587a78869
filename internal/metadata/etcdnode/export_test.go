//go:build linux

package etcdnode

import "mayfly/internal/metadata/lineage"

func (m *Member) Notebook() *lineage.Notebook { return m.notebook }
